package dev.permacode.formats.text;

/**
 * What a check has against a row, before its file and line are put to it.
 *
 * @param offset where in the file the row starts
 * @param cause a sentence that starts in lower case
 * @param remedy the option, or the change to the file, that settles it
 */
record Suspicion(long offset, String cause, String remedy) {}
