/** Registers the SQL functions on bitmaps with Trino. Start at {@link PermacodePlugin}. */
package dev.permacode.trino;
