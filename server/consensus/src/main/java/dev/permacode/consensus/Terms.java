package dev.permacode.consensus;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/**
 * A log in a few words. Each election takes a random step, so two logs that have forked, as after a
 * restore, have other terms from there on.
 *
 * @param starts the first known entry of each of the newest terms, oldest first
 */
record Terms(List<Position> starts, Position last) {
  static final int MOST_KEPT = 1024;

  /** A snapshot's file ends with its terms, their count, and this: "PCTERMS1". */
  private static final long LABEL = 0x5043_5445_524d_5331L;

  static final int FOOTER_BYTES = Integer.BYTES + Long.BYTES;
  private static final int BYTES_EACH = 2 * Long.BYTES;

  /** False only if the log is known to lack the entry. */
  boolean mayHold(Position entry) {
    if (entry.index() >= last.index()) {
      return entry.equals(last);
    }
    long later = last.term();
    for (Position start : starts.reversed()) {
      if (start.index() <= entry.index()) {
        return start.term() == entry.term();
      }
      later = start.term();
    }
    return entry.term() <= later;
  }

  /** True only if the log is known to have the entry. */
  boolean holds(Position entry) {
    return starts.stream().anyMatch(start -> start.index() <= entry.index()) && mayHold(entry);
  }

  static byte[] trailer(List<Position> starts) {
    ByteBuffer bytes = ByteBuffer.allocate(starts.size() * BYTES_EACH + FOOTER_BYTES);
    starts.forEach(start -> bytes.putLong(start.term()).putLong(start.index()));
    return bytes.putInt(starts.size()).putLong(LABEL).array();
  }

  /** The length of the trailer that ends with these bytes. Format 3's snapshots may have none. */
  static int trailerBytes(ByteBuffer footer) {
    int count = footer.getInt();
    return footer.getLong() == LABEL ? count * BYTES_EACH + FOOTER_BYTES : 0;
  }

  static List<Position> startsIn(ByteBuffer trailer) {
    return Stream.generate(() -> new Position(trailer.getLong(), trailer.getLong()))
        .limit(trailer.remaining() / BYTES_EACH)
        .toList();
  }
}
