/**
 * Reads and writes Arrow streams of one column, in place and without Arrow's own memory manager.
 * Start at {@link ColumnReader} and {@link ColumnWriter}.
 */
package dev.permacode.gateway.arrow;
