package dev.permacode.bench.dense;

import dev.permacode.bench.BenchException;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.RowStream;
import dev.permacode.client.Snapshot;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Prepares loads and reads, so that spelling their strings is not timed. Each call checks all of
 * its codes. The ids that follow the dictionary's size are the new ones.
 */
final class CheckedCalls {
  private static final int ROWS_PER_BATCH = 8192;

  /** So many of an hour's new ids return in the next, which shows that they were kept. */
  private static final int REPEATED = 64;

  private final Dictionary dictionary;
  private final Past past;
  private final SampledCodes forged;
  private final SplittableRandom random;
  private long size;
  private long[] lastIds = {};
  private long[] lastCodes = {};

  CheckedCalls(Dictionary dictionary, Past past, SampledCodes forged) {
    this.dictionary = dictionary;
    this.past = past;
    this.forged = forged;
    this.size = dictionary.latest().size();
    this.random = new SplittableRandom(size);
  }

  private long[] draw(int count) {
    return LongStream.generate(() -> forged.draw(random)).limit(count).toArray();
  }

  private long[] codesOf(long[] ids) {
    return LongStream.of(ids).map(forged::codeOf).toArray();
  }

  private static long[] joined(long[]... parts) {
    return Arrays.stream(parts).flatMapToLong(LongStream::of).toArray();
  }

  /** A load of so many new strings, and so many that return from any time. */
  Supplier<LoadResult> hour(int fresh, int returning) {
    long[] old = draw(returning);
    long[] ids = joined(LongStream.range(size, size + fresh).toArray(), old, lastIds);
    long[] oldCodes = joined(codesOf(old), lastCodes);
    List<Strings> batches = new ArrayList<>();
    for (int from = 0; from < ids.length; from += ROWS_PER_BATCH) {
      int to = Math.min(ids.length, from + ROWS_PER_BATCH);
      batches.add(past.spell(Arrays.copyOfRange(ids, from, to)));
    }
    return () -> {
      LongStream.Builder answers = LongStream.builder();
      LoadResult result = load(batches, answers);
      long[] codes = answers.build().toArray();
      require(codes.length == ids.length && result.added() == fresh, "count of codes");
      requireNew(Arrays.copyOf(codes, fresh));
      require(Arrays.equals(codes, fresh, codes.length, oldCodes, 0, oldCodes.length), "old code");
      lastIds = Arrays.copyOf(ids, Math.min(fresh, REPEATED));
      lastCodes = Arrays.copyOf(codes, lastIds.length);
      size += fresh;
      return result;
    };
  }

  private LoadResult load(List<Strings> batches, LongStream.Builder answers) {
    try (Load load = dictionary.begin(LoadOptions.defaults())) {
      RowStream stream = load.newStream();
      batches.forEach(stream::add);
      stream.end();
      LoadResult result = load.commit();
      for (Codes codes; (codes = stream.nextCodes()) != null; ) {
        for (int i = 0; i < codes.count(); i++) {
          answers.add(codes.get(i));
        }
      }
      return result;
    }
  }

  /** They must be the codes after the last version's, each once. */
  private void requireNew(long[] codes) {
    BitSet seen = new BitSet(codes.length);
    for (long code : codes) {
      require(code > size && code <= size + codes.length, "new code");
      seen.set((int) (code - size - 1));
    }
    require(seen.cardinality() == codes.length, "new code");
  }

  /** A pinned encode of strings from any time. */
  Runnable encode(int keys) {
    long[] ids = draw(keys);
    Strings strings = past.spell(ids);
    Snapshot pinned = dictionary.latest();
    return () -> require(Arrays.equals(pinned.encode(strings).array(), codesOf(ids)), "old code");
  }

  Runnable decode(int keys) {
    long[] ids = draw(keys);
    Strings strings = past.spell(ids);
    Snapshot pinned = dictionary.latest();
    return () -> {
      Strings found = pinned.decode(new Codes(codesOf(ids)));
      for (int i = 0; i < keys; i++) {
        require(Objects.equals(found.text(i), strings.text(i)), "string");
      }
    };
  }

  /** Erases so many ids that never return, and doesn't wait while their files are rewritten. */
  void erase(int count) {
    Snapshot latest = dictionary.latest();
    long[] ids = LongStream.of(draw(count)).map(id -> id + 1).toArray();
    var _ = latest.erase(latest.encode(past.spell(ids)));
  }

  private static void require(boolean right, String what) {
    if (!right) {
      throw new BenchException("The cluster gave a wrong " + what + ".");
    }
  }
}
