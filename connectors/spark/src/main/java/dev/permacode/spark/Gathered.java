package dev.permacode.spark;

import dev.permacode.client.RowStream;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.spark.plan.Window;

/** One read of a partition that went into a load. Its codes can be had once, in order. */
final class Gathered {
  private final RowStream stream;
  private Tally tally = Tally.ZERO;
  private long origin;

  /** Reads all of the rows into the stream. */
  Gathered(Window window, Inspector inspector, RowStream stream) {
    this.stream = stream;
    while (window.canAdvance()) {
      window.advance(1);
      origin = window.origin();
      Strings cells = window.values();
      tally = tally.plus(Tally.of(cells));
      stream.add(inspector.read(cells, window.file()));
    }
    stream.end();
  }

  Tally tally() {
    return tally;
  }

  /** Whether these are the very rows that were loaded, and not from another read (R5). */
  boolean covers(Window window) {
    return window.origin() == origin;
  }

  Codes nextCodes(int rows) {
    return stream.nextCodes(rows);
  }
}
