/**
 * Builds bitmaps of codes by group, and answers questions about them. {@link Grouping} makes the
 * bitmaps, {@link Unions} counts files of them, and {@link TableGrouping} answers a {@link
 * Question} about tables.
 */
package dev.permacode.pipeline.counts;
