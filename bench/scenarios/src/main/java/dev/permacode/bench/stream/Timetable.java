package dev.permacode.bench.stream;

import dev.permacode.bench.data.Zipf;
import java.util.SplittableRandom;

/**
 * The calls of one run, which every process works out alike. Three rows in ten have a new id, one
 * has a new id of a call just before or after, so that producers race for it, and the rest have old
 * ids, a few of them far more often than the others.
 *
 * @param oldIds the ids below this have codes
 * @param firstId the first of the new ids
 */
public record Timetable(
    long oldIds, long firstId, int producers, int rows, double rowsASecond, double seconds) {
  private static final int RACED_CALLS = 20;

  public int calls() {
    return Math.max(1, (int) (rowsASecond * seconds / rows));
  }

  /** Each producer's calls come at random times within its even slots. */
  public long dueNanos(int call) {
    double slot = call - call % producers + producers * new SplittableRandom(~call).nextDouble();
    return (long) (1e9 * slot * rows / rowsASecond);
  }

  public long idLimit() {
    return firstId + newAmong((long) calls() * rows);
  }

  private static long newAmong(long rows) {
    return Math.ceilDiv(3 * rows, 10);
  }

  public Zipf returning() {
    return new Zipf(oldIds, oldIds);
  }

  public long[] ids(int call, Zipf returning) {
    SplittableRandom random = new SplittableRandom(firstId + call);
    long[] ids = new long[rows];
    long reach = newAmong((long) RACED_CALLS * rows);
    for (int i = 0; i < rows; i++) {
      long row = (long) call * rows + i;
      long next = firstId + newAmong(row);
      if (newAmong(row + 1) > newAmong(row)) {
        ids[i] = next;
      } else if (row % 10 == 1) {
        ids[i] = Math.clamp(next + random.nextLong(-reach, reach), firstId, idLimit() - 1);
      } else {
        ids[i] = returning.draw(4 * firstId + row);
      }
    }
    return ids;
  }
}
