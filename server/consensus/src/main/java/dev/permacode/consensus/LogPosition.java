package dev.permacode.consensus;

/** An entry of the log. Later terms come after earlier ones, whatever the index. */
record LogPosition(long term, long index) implements Comparable<LogPosition> {
  /** The end of an empty log. */
  static final LogPosition NONE = new LogPosition(0, -1);

  LogPosition {
    // Terms start at 1, and Ratis writes "no entry" as both (0, 0) and (0, -1).
    index = term == 0 ? -1 : index;
  }

  boolean reaches(LogPosition other) {
    return compareTo(other) >= 0;
  }

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
