package dev.permacode.bench.data;

import java.util.function.LongUnaryOperator;

/**
 * The rows of the base dictionary and of each hour. Ids are numbered in the order in which they
 * first appear: the base, then each hour's new ones. Everything is a pure function of the
 * arguments, so writers on different machines make their shares without talking.
 *
 * @param scale 1 is the full hour of 83 million rows
 */
public record Traffic(Workload workload, long seed, double scale, int files, Returning returning) {
  public static final int DEFAULT_FILES = 32;
  private static final double SHARED_BY_RIVALS = 0.8;
  private static final int FEW = 1000;

  public Traffic(Workload workload, long seed, double scale, int files) {
    this(workload, seed, scale, files, Returning.ANY);
  }

  public static long defaultBaseSize(double scale) {
    return scaled(300e6, scale);
  }

  public long newIdsAnHour() {
    return scaled(25e6, scale);
  }

  public Speller speller() {
    return new Speller(workload, seed);
  }

  /** Each id from {@code first} to {@code limit - 1} once. Their strings are in no order. */
  public Rows distinct(long first, long limit) {
    return Rows.even(limit - first, files, limit, row -> first + row);
  }

  /** An hour that follows {@code knownIds} ids. */
  public Rows hour(long knownIds) {
    return rivalHour(knownIds, 0);
  }

  /** One of several hours that follow the same ids, and share four fifths of their new ones. */
  public Rows rivalHour(long knownIds, int rival) {
    return arrivals(knownIds, rival).rows();
  }

  /**
   * A load, and the ids that first appear in it.
   *
   * @param firstId they run from here to the rows' id limit
   * @param rowOfId gives a row that carries the id
   * @param unshuffled the rows' ids in an order that is quicker to work out
   */
  public record Arrivals(
      Rows rows, long firstId, LongUnaryOperator rowOfId, LongUnaryOperator unshuffled) {}

  /** Hour 0 is the base. The ids that rivals share count as rival 0's. */
  public Arrivals numberedHour(long baseSize, int hour, int rival) {
    return hour == 0
        ? new Arrivals(distinct(0, baseSize), 0, id -> id, id -> id)
        : arrivals(baseSize + (hour - 1) * newIdsAnHour(), rival);
  }

  /** Before the shuffle, the rows are: each new id once, repeats of them, hot id, returning ids. */
  private Arrivals arrivals(long knownIds, int rival) {
    long newIds = newIdsAnHour();
    long sharedIds = (long) (SHARED_BY_RIVALS * (double) newIds);
    long ownOffset = rival * (newIds - sharedIds);
    long newRows = scaled(33e6, scale);
    long rows = newRows + scaled(50e6, scale);
    long hotEnd = newRows + (long) (workload.hotShare() * (double) rows);

    long key = Permutation.random(Permutation.random(seed, knownIds), rival);
    if (workload == Workload.FEW) {
      LongUnaryOperator idOfRow =
          row -> Math.unsignedMultiplyHigh(Permutation.random(key, row), Math.min(FEW, knownIds));
      return new Arrivals(Rows.even(rows, files, knownIds, idOfRow), knownIds, id -> id, idOfRow);
    }
    Permutation shuffle = new Permutation(rows, Permutation.random(key, 0));
    LongUnaryOperator returningId = returningIds(knownIds, key, hotEnd);
    long repeatKey = Permutation.random(key, 2);
    LongUnaryOperator idOfSlot =
        slot -> {
          if (slot >= newRows && returning != Returning.NONE) {
            return slot < hotEnd ? 0 : returningId.applyAsLong(slot);
          }
          long fresh =
              slot < newIds
                  ? slot
                  : Math.unsignedMultiplyHigh(Permutation.random(repeatKey, slot), newIds);
          return knownIds + fresh + (fresh < sharedIds ? 0 : ownOffset);
        };
    Rows hour =
        Rows.even(
            rows,
            files,
            knownIds + newIds + ownOffset,
            row -> idOfSlot.applyAsLong(shuffle.apply(row)));
    return new Arrivals(
        workload == Workload.MIXED ? hour.uneven() : hour,
        rival == 0 ? knownIds : knownIds + sharedIds + ownOffset,
        id -> shuffle.invert(id - knownIds - ownOffset),
        idOfSlot);
  }

  /** The ids that came back in earlier hours, from so many hours ago until so many. */
  public Rows returnedEarlier(long knownIds, int fromHoursAgo, int toHoursAgo) {
    long each = returnersAnHour();
    return Rows.even(
        (fromHoursAgo - toHoursAgo) * each,
        files,
        knownIds,
        row ->
            returner(
                Math.max(1, knownIds - (fromHoursAgo - row / each) * newIdsAnHour()), row % each));
  }

  private long returnersAnHour() {
    return scaled(20e6, scale);
  }

  /**
   * One of an hour's distinct returning ids. An id that was seen may itself have been returning.
   */
  private long returner(long knownIds, long number) {
    long random = Permutation.random(Permutation.random(~seed, knownIds), number);
    int percent = Math.floorMod(random, 100);
    long when = Permutation.random(random, 0);
    long hoursAgo = percent < 60 ? 1 + Math.floorMod(when, 24) : 25 + Math.floorMod(when, 29 * 24);
    long knownThen = knownIds - hoursAgo * newIdsAnHour();
    if (returning != Returning.STEADY || percent >= 85 || knownThen < 1) {
      return Math.unsignedMultiplyHigh(random, knownIds);
    }
    long seen = Math.unsignedMultiplyHigh(random, newIdsAnHour() + returnersAnHour());
    return seen < newIdsAnHour() ? knownThen + seen : returner(knownThen, seen - newIdsAnHour());
  }

  private LongUnaryOperator returningIds(long knownIds, long key, long firstSlot) {
    if (returning == Returning.WORST || returning == Returning.STEADY) {
      long distinct = returnersAnHour();
      Zipf repeats = new Zipf(distinct, Permutation.random(key, 1));
      return slot ->
          returner(knownIds, slot - firstSlot < distinct ? slot - firstSlot : repeats.draw(slot));
    }
    LongUnaryOperator skewed = new Zipf(knownIds, Permutation.random(key, 1))::draw;
    return returning == Returning.RECENT
        ? skewed.andThen(id -> recentId(knownIds, Permutation.random(~key, id)))
        : skewed;
  }

  private long recentId(long knownIds, long random) {
    int percent = Math.floorMod(random, 100);
    long day = 24 * newIdsAnHour();
    long among = Math.min(knownIds, percent < 60 ? day : percent < 85 ? 30 * day : knownIds);
    return knownIds - 1 - Math.unsignedMultiplyHigh(random, among);
  }

  private static long scaled(double full, double scale) {
    return Math.max(1, Math.round(full * scale));
  }
}
