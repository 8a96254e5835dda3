package dev.permacode.records;

import dev.permacode.core.wire.Tag;

/** An entry of the catalog's log. Zeros stand for one that is not known. */
public record StoredPosition(@Tag(1) long term, @Tag(2) long index) {
  public static final StoredPosition UNKNOWN = new StoredPosition(0, 0);
}
