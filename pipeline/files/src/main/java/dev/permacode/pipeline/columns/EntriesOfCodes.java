package dev.permacode.pipeline.columns;

import dev.permacode.client.Decoder;
import dev.permacode.client.Snapshot;
import dev.permacode.core.env.InOrder;
import dev.permacode.core.strings.Codes;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Entries;
import dev.permacode.formats.Formats;
import dev.permacode.formats.SpareCores;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.PrimitiveIterator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The entries for a sequence of codes. Where files are fewer than cores, it decodes ahead. */
public final class EntriesOfCodes implements Batches<Entries> {
  /** Enough that a request costs little beside them. */
  private static final int CODES_AT_ONCE = 1 << 15;

  private final Decoder decoder;
  private final PrimitiveIterator.OfLong codes;
  private final LongAdder done;
  private final InOrder<Iterator<Decoder.Part>> decoded;
  private Iterator<Decoder.Part> parts = Collections.emptyIterator();
  private long rows;

  /** Writes the codes with their values, in the format of that name. Returns how many they are. */
  public static long export(
      String fileName, Destination to, Snapshot snapshot, LongStream codes, LongAdder done)
      throws IOException {
    try (EntriesOfCodes entries = new EntriesOfCodes(snapshot, codes, to.cores(), done)) {
      Formats.export(fileName, to, entries);
      return entries.rows;
    }
  }

  private EntriesOfCodes(Snapshot snapshot, LongStream codes, SpareCores cores, LongAdder done) {
    this.decoder = snapshot.decoder();
    this.codes = codes.iterator();
    this.done = done;
    decoded = cores.inOrder(this::nextDecoding);
  }

  private @Nullable Supplier<Iterator<Decoder.Part>> nextDecoding() {
    long[] some = new long[CODES_AT_ONCE];
    int count = 0;
    while (count < CODES_AT_ONCE && codes.hasNext()) {
      some[count++] = codes.nextLong();
    }
    Codes batch = new Codes(count == some.length ? some : Arrays.copyOf(some, count));
    return count == 0 ? null : () -> decoder.decode(batch);
  }

  @Override
  public @Nullable Entries next() {
    while (!parts.hasNext()) {
      Iterator<Decoder.Part> more = decoded.next();
      if (more == null) {
        return null;
      }
      parts = more;
    }
    Decoder.Part part = parts.next();
    rows += part.codes().count();
    done.add(part.codes().count());
    return new Entries(part.values(), part.codes());
  }

  @Override
  public void close() {
    decoded.close();
  }
}
