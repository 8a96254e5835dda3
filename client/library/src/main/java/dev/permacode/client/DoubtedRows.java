package dev.permacode.client;

import dev.permacode.core.Bytes;
import dev.permacode.core.env.Spool;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Uuids;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Supplier;

/**
 * One stream's invalid cells of 16 bytes. Such a cell is a UUID once the dictionary holds that
 * UUID, which its own load or one beside it may bring. A rerun reads it in the load's version, so
 * the first run looks it up there too.
 */
final class DoubtedRows {
  /** The row's index, and its cell's two halves. */
  private static final int WORDS_PER_ROW = 3;

  private static final int ROWS_PER_PAGE = 1024;

  private record Page(long firstRow, Supplier<long[]> words) {}

  private record Hit(long row, long code) {}

  private final Spool spool;
  private final Supplier<Snapshot> committed;
  private final Deque<Page> pages = new ArrayDeque<>();
  private final Deque<Hit> hits = new ArrayDeque<>();
  private long[] open = new long[0];
  private int filled;

  DoubtedRows(Spool spool, Supplier<Snapshot> committed) {
    this.spool = spool;
    this.committed = committed;
  }

  /** Takes every invalid row, in order. {@code before} rows of the stream precede these cells. */
  void noteInvalid(long before, Strings cells, int row) {
    if (cells.length(row) != Uuids.BYTES) {
      return;
    } else if (filled == open.length) {
      open = Arrays.copyOf(open, Math.max(WORDS_PER_ROW, 2 * filled));
    }
    open[filled++] = before + row;
    open[filled++] = Bytes.getLong(cells.bytes(), cells.start(row));
    open[filled++] = Bytes.getLong(cells.bytes(), cells.start(row) + Long.BYTES);
    if (filled == WORDS_PER_ROW * ROWS_PER_PAGE) {
      closePage();
    }
  }

  void closePage() {
    if (filled > 0) {
      pages.add(new Page(open[0], spool.keep(Arrays.copyOf(open, filled))));
      open = new long[0];
      filled = 0;
    }
  }

  /** After the commit. It may be called again if it fails. */
  void lookUpBefore(long endRow) {
    while (!pages.isEmpty() && pages.element().firstRow() < endRow) {
      long[] words = pages.element().words().get();
      Strings ids = new Strings();
      byte[] cell = new byte[Uuids.BYTES];
      for (int at = 0; at < words.length; at += WORDS_PER_ROW) {
        Bytes.setLong(cell, 0, words[at + 1]);
        Bytes.setLong(cell, Long.BYTES, words[at + 2]);
        Uuids.add(cell, 0, ids);
      }
      Snapshot version = committed.get();
      Codes codes = version.findValues(version.values(ids, invalid -> {}));
      for (int i = 0; i < codes.count(); i++) {
        if (codes.has(i)) {
          hits.add(new Hit(words[i * WORDS_PER_ROW], codes.get(i)));
        }
      }
      pages.remove();
    }
  }

  /** Puts what was looked up among the codes of the next rows. */
  void fillIn(long firstRow, long[] codes) {
    while (!hits.isEmpty() && hits.element().row() < firstRow + codes.length) {
      Hit hit = hits.remove();
      codes[(int) (hit.row() - firstRow)] = hit.code();
    }
  }
}
