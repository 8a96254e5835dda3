/**
 * Makes the benchmarks' seeded input. {@link Traffic} says which ids each hour has, {@link Speller}
 * turns them into strings, and {@link ColumnWriter} writes the files.
 */
package dev.permacode.bench.data;
