package dev.permacode.pipeline.columns;

import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Entries;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decodes batches of codes, in parts if their values are long. Thread-safe. */
final class Decoder {
  private static final int MOST_BYTES = 4 << 20;

  private final Snapshot snapshot;

  /** A guess at how many values fit, from the last part. */
  private volatile int rowsPerPart = Batches.ROWS;

  Decoder(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  /** Decodes the first part now, and each of the others when it is asked for. */
  Batches<Entries> decode(Codes codes) {
    return new Batches<>() {
      private @Nullable Entries first = partFrom(codes, 0);
      private int done;

      @Override
      public @Nullable Entries next() {
        Entries part = first != null ? first : partFrom(codes, done);
        first = null;
        done += part == null ? 0 : part.codes().count();
        return part;
      }
    };
  }

  private @Nullable Entries partFrom(Codes codes, int from) {
    for (int rows = Math.min(rowsPerPart, codes.count() - from); rows > 0; rows /= 2) {
      Codes some = new Codes(Arrays.copyOfRange(codes.array(), from, from + rows));
      Optional<Strings> values = snapshot.decodeWithin(some, MOST_BYTES);
      if (values.isPresent()) {
        long fitting = 3L * MOST_BYTES / 4 * rows / Math.max(1, values.get().totalBytes());
        rowsPerPart = Math.clamp(fitting, 1, Batches.ROWS);
        return new Entries(values.get(), some);
      }
    }
    // Any one value fits, so no row is left.
    return null;
  }
}
