package dev.permacode.client;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Decodes batches of codes in bounded memory: in parts, if their values are long. Thread-safe. */
public final class Decoder {
  private static final int MOST_BYTES = 4 << 20;

  /** Several of the longest values. */
  private static final int LEAST_BYTES = 1 << 20;

  /** A part is held a few times over while it is made, and its caller needs memory too. */
  private static final int PARTS_IN_A_CORES_MEMORY = 8;

  /** Consecutive rows of a batch. */
  public record Part(Codes codes, Strings values) {}

  private final Snapshot snapshot;
  private final long partBytes;

  /** A guess at how many values fit, from the last part. */
  private volatile long rowsPerPart = Integer.MAX_VALUE;

  Decoder(Snapshot snapshot, long bytesForEachCore) {
    this.snapshot = snapshot;
    this.partBytes =
        Math.max(LEAST_BYTES, Math.min(MOST_BYTES, bytesForEachCore / PARTS_IN_A_CORES_MEMORY));
  }

  /**
   * Decodes the first part now, and each of the others when it is asked for. Fails as {@link
   * Snapshot#decode} does.
   */
  public Iterator<Part> decode(Codes codes) {
    return new Iterator<>() {
      private @Nullable Part first = codes.count() == 0 ? null : partFrom(codes, 0);
      private int done;

      @Override
      public boolean hasNext() {
        return done < codes.count();
      }

      @Override
      public Part next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        Part part = first != null ? first : partFrom(codes, done);
        first = null;
        done += part.codes().count();
        return part;
      }
    };
  }

  private Part partFrom(Codes codes, int from) {
    // Any one value fits, so this ends.
    for (int rows = (int) Math.min(rowsPerPart, codes.count() - from); ; rows /= 2) {
      Codes some =
          rows == codes.count()
              ? codes
              : new Codes(Arrays.copyOfRange(codes.array(), from, from + rows));
      Optional<Strings> values = snapshot.decodeWithin(some, partBytes);
      if (values.isPresent()) {
        rowsPerPart =
            Math.max(1, 3 * partBytes / 4 * rows / Math.max(1, values.get().totalBytes()));
        return new Part(some, values.get());
      }
    }
  }
}
