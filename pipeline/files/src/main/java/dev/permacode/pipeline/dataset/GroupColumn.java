package dev.permacode.pipeline.dataset;

import java.util.Optional;

/**
 * One of the columns that a job's bitmaps are grouped by.
 *
 * @param mark its text, if the column's values are themselves codes
 */
public record GroupColumn(String column, Optional<String> mark) {}
