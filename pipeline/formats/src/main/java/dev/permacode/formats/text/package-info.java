/**
 * CSV, TSV, JSON Lines and plain text, with their compressions and encodings. A {@link TextFile} is
 * cut into sections of whole rows, which are read in parallel in one {@link Dialect}.
 *
 * <p>Codes are permanent, so a file that could be read in two ways is refused. {@link CellCheck}
 * and {@link TableCheck} look for those.
 */
package dev.permacode.formats.text;
