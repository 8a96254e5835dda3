package dev.permacode.formats;

/**
 * Neighbouring row groups of one section of a Parquet file.
 *
 * @param from the place of the first in the section
 * @param to that of the one after the last
 * @param rowsBefore in the section
 */
public record RowGroups(int section, int from, int to, long rowsBefore, long rows) {}
