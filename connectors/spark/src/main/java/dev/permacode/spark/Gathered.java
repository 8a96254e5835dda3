package dev.permacode.spark;

import dev.permacode.client.Origin;
import dev.permacode.client.RowStream;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.spark.plan.Window;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** One read of a partition that went into a load. Its codes can be had once, in order. */
final class Gathered {
  private final RowStream stream;
  private final Tally tally;
  private long origin;

  /** Reads all of the rows into a new stream. */
  Gathered(int partition, Window window, Function<Origin, RowStream> newStream) {
    NavigableMap<Long, String> fileFromRow = new TreeMap<>();
    stream =
        newStream.apply(
            new Origin() {
              @Override
              public String place(long row) {
                String file = Objects.requireNonNull(fileFromRow.floorEntry(row)).getValue();
                return "row %d of partition %d%s"
                    .formatted(row + 1, partition, file.isEmpty() ? "" : ", from " + file);
              }
            });
    long hashes = 0;
    long rowHashes = 0;
    for (String file = null; window.canAdvance(); ) {
      window.advance(1);
      origin = window.origin();
      if (!window.file().equals(file)) {
        file = window.file();
        fileFromRow.put(stream.rows(), file);
      }
      Strings cells = window.values();
      hashes += Tally.hashesOf(cells);
      rowHashes += window.rowHashes();
      stream.add(cells);
    }
    stream.end();
    tally = new Tally(stream.rows(), stream.nulls(), stream.invalid(), hashes, rowHashes);
  }

  Tally tally() {
    return tally;
  }

  /** Whether these are the very rows that were loaded, and not from another read (R5). */
  boolean covers(Window window) {
    return window.origin() == origin;
  }

  /** Empty if they are lost: a task that is killed while it reads their file closes it for all. */
  Optional<Codes> nextCodes(int rows) {
    try {
      return Optional.of(stream.nextCodes(rows));
    } catch (PermacodeException theyAreFoundByString) {
      return Optional.empty();
    }
  }
}
