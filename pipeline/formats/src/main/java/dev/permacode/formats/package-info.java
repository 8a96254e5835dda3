/**
 * Reads one column of a file in any format, and writes the file again with one more. {@link
 * Formats} chooses the format, an {@link Input} gives the column's rows, and a {@link Rewrite}
 * writes the copy.
 */
package dev.permacode.formats;
