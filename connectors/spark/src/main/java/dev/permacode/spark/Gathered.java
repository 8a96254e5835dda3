package dev.permacode.spark;

import dev.permacode.client.RowStream;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.spark.plan.Window;

/** One reading of a partition that went into a load. Its codes can be had once, in order. */
final class Gathered {
  private final RowStream stream;
  private Tally tally = Tally.ZERO;
  private long origin;

  /** Reads all of the rows into the stream. */
  Gathered(Window window, RowStream stream) {
    this.stream = stream;
    while (window.canAdvance()) {
      window.advance(1);
      origin = window.origin();
      Strings values = window.values();
      stream.add(values);
      tally = tally.plus(Tally.of(values));
    }
    stream.end();
  }

  Tally tally() {
    return tally;
  }

  /** Whether these are the very rows that were loaded, and not from another reading (R5). */
  boolean covers(Window window) {
    return window.origin() == origin;
  }

  Codes nextCodes(int rows) {
    return stream.nextCodes(rows);
  }
}
