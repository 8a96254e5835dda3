package dev.permacode.pipeline.files;

import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Codes;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Entries;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.PrimitiveIterator;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The entries for a sequence of codes. Where files are fewer than cores, it decodes ahead. */
public final class Lookahead implements Batches<Entries> {
  private static final Executor THREADS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("decode-", 0).daemon().factory());

  private final Snapshot snapshot;
  private final PrimitiveIterator.OfLong codes;
  private final LongAdder done;
  private final int batchesAtOnce;
  private final Queue<CompletableFuture<Entries>> pending = new ArrayDeque<>();

  /** For one of {@code files} files. */
  public Lookahead(Snapshot snapshot, LongStream codes, int files, LongAdder done) {
    this.snapshot = snapshot;
    this.codes = codes.iterator();
    this.done = done;
    batchesAtOnce = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), files);
  }

  @Override
  public @Nullable Entries next() {
    while (pending.size() < batchesAtOnce && codes.hasNext()) {
      Codes batch = nextCodes();
      pending.add(
          CompletableFuture.supplyAsync(() -> new Entries(snapshot.decode(batch), batch), THREADS));
    }
    if (pending.isEmpty()) {
      return null;
    }
    try {
      Entries entries = pending.remove().join();
      done.add(entries.codes().count());
      return entries;
    } catch (CompletionException e) {
      if (e.getCause() instanceof Error cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private Codes nextCodes() {
    long[] batch = new long[ROWS];
    int count = 0;
    while (count < ROWS && codes.hasNext()) {
      batch[count++] = codes.nextLong();
    }
    return new Codes(Arrays.copyOf(batch, count));
  }
}
