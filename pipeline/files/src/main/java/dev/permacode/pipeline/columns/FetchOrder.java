package dev.permacode.pipeline.columns;

import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Ranks some codes from 0, in the order in which their values are best fetched. */
sealed interface FetchOrder {
  /** A row with no code gets any rank. */
  void findRanks(long[] codes, int from, int count, int[] ranks);

  /** Nothing if they exceed {@code maxBytes}. */
  Optional<Strings> fetch(int firstRank, int count, long maxBytes);

  record ByCode(Snapshot snapshot, UsedCodes used) implements FetchOrder {
    @Override
    public void findRanks(long[] codes, int from, int count, int[] ranks) {
      used.findRanks(codes, from, count, ranks);
    }

    @Override
    public Optional<Strings> fetch(int firstRank, int count, long maxBytes) {
      return snapshot.decodeWithin(used.withRanks(firstRank, count), maxBytes);
    }
  }

  /** The values of neighbouring imported codes are stored far apart. */
  final class ByPosition implements FetchOrder {
    private static final int STEP = 1 << 14;
    private static final int SAMPLES = 8;

    private final Snapshot snapshot;
    private final UsedCodes used;
    private final UsedCodes positions;

    /** By a code's rank among the codes. */
    private final int[] rankByPosition;

    private final long[] codeWithRank;

    /** Whether more than a few of the codes are imported. */
    static boolean suits(Snapshot snapshot, UsedCodes used, int count) {
      return IntStream.range(1, SAMPLES)
          .mapToLong(i -> used.withRanks(count / SAMPLES * i, 1).get(0))
          .anyMatch(snapshot.positions()::isImported);
    }

    static long bytesFor(Snapshot snapshot, long count) {
      return UsedCodes.bytesFor(snapshot) + count * (Integer.BYTES + 2 * Long.BYTES);
    }

    ByPosition(Snapshot snapshot, UsedCodes used, int count)
        throws IOException, InterruptedException {
      this.snapshot = snapshot;
      this.used = used;
      this.positions = new UsedCodes(snapshot);
      this.rankByPosition = new int[count];
      this.codeWithRank = new long[count];
      long[][] found = new long[Math.ceilDiv(count, STEP)][];
      List<Integer> steps = IntStream.range(0, found.length).boxed().toList();
      Parallel.forEach(
          steps,
          step -> {
            found[step] = snapshot.positions().of(codesOf(step).array());
            positions.add(found[step]);
          });
      if (positions.count() != count) {
        throw PermacodeException.damaged("A node answered with the position of another code.");
      }
      Parallel.forEach(steps, step -> rank(step, found[step]));
    }

    private Codes codesOf(int step) {
      return used.withRanks(step * STEP, Math.min(STEP, codeWithRank.length - step * STEP));
    }

    private void rank(int step, long[] found) {
      long[] codes = codesOf(step).array();
      int[] ranks = new int[found.length];
      positions.findRanks(found, 0, found.length, ranks);
      System.arraycopy(ranks, 0, rankByPosition, step * STEP, ranks.length);
      for (int i = 0; i < ranks.length; i++) {
        codeWithRank[ranks[i]] = codes[i];
      }
    }

    @Override
    public void findRanks(long[] codes, int from, int count, int[] ranks) {
      used.findRanks(codes, from, count, ranks);
      for (int i = 0; i < count; i++) {
        ranks[i] = rankByPosition[ranks[i]];
      }
    }

    @Override
    public Optional<Strings> fetch(int firstRank, int count, long maxBytes) {
      return snapshot
          .positions()
          .decode(
              Arrays.copyOfRange(codeWithRank, firstRank, firstRank + count),
              positions.withRanks(firstRank, count).array(),
              maxBytes);
    }
  }
}
