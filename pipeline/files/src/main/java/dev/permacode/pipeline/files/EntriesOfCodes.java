package dev.permacode.pipeline.files;

import dev.permacode.client.Snapshot;
import dev.permacode.core.env.InOrder;
import dev.permacode.core.strings.Codes;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Entries;
import dev.permacode.formats.SpareCores;
import java.util.Arrays;
import java.util.PrimitiveIterator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The entries for a sequence of codes. Where files are fewer than cores, it decodes ahead. */
public final class EntriesOfCodes implements Batches<Entries> {
  private final Snapshot snapshot;
  private final PrimitiveIterator.OfLong codes;
  private final LongAdder done;
  private final InOrder<Entries> decoded;

  public EntriesOfCodes(Snapshot snapshot, LongStream codes, SpareCores cores, LongAdder done) {
    this.snapshot = snapshot;
    this.codes = codes.iterator();
    this.done = done;
    decoded = cores.inOrder(this::nextDecoding);
  }

  private @Nullable Supplier<Entries> nextDecoding() {
    long[] some = new long[ROWS];
    int count = 0;
    while (count < ROWS && codes.hasNext()) {
      some[count++] = codes.nextLong();
    }
    Codes batch = new Codes(Arrays.copyOf(some, count));
    return count == 0 ? null : () -> new Entries(snapshot.decode(batch), batch);
  }

  @Override
  public @Nullable Entries next() {
    Entries entries = decoded.next();
    done.add(entries == null ? 0 : entries.codes().count());
    return entries;
  }

  @Override
  public void close() {
    decoded.close();
  }
}
