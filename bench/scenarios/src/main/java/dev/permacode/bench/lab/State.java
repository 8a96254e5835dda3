package dev.permacode.bench.lab;

import dev.permacode.bench.data.Workload;

/**
 * What a kept folder holds, as of the last version that was checked.
 *
 * @param baseSize the strings of the first load
 * @param size the strings now
 * @param duckDbSize the strings in DuckDB's dictionary, or 0
 */
record State(
    Workload workload,
    long seed,
    double scale,
    int nodes,
    long baseSize,
    long version,
    long size,
    long duckDbSize) {

  State withNextVersion(long newSize) {
    return new State(workload, seed, scale, nodes, baseSize, version + 1, newSize, duckDbSize);
  }

  State withVersion(long number) {
    return new State(workload, seed, scale, nodes, baseSize, number, size, duckDbSize);
  }

  State withDuckDbSize(long newSize) {
    return new State(workload, seed, scale, nodes, baseSize, version, size, newSize);
  }
}
