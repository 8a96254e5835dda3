package dev.permacode.consensus;

import dev.permacode.core.wire.Tag;

/** A place in the log. The later of two logs' last places marks the better log. */
public record Position(@Tag(1) long term, @Tag(2) long index) implements Comparable<Position> {
  public static final Position NONE = new Position(0, 0);

  @Override
  public int compareTo(Position other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  boolean reaches(Position other) {
    return compareTo(other) >= 0;
  }
}
