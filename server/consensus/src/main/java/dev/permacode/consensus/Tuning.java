package dev.permacode.consensus;

/** When the log is snapshotted and cut. Tests use small numbers. */
record Tuning(
    long snapshotEveryEntries, long snapshotEveryBytes, long segmentBytes, int chunkBytes) {
  static final Tuning DEFAULT = new Tuning(4096, 256 << 20, 4 << 20, 1 << 20);
}
