package dev.permacode.storage.cache;

/** Whose reads and writes the disk takes first. */
public enum Priority {
  /** Loads and users' reads. */
  LOAD,
  REPAIR,
  /** Merges, checks and the filling of the cache. */
  UPKEEP
}
