package dev.permacode.storage.index;

import dev.permacode.records.StoredRun;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Reads a run's entries in order. A checksum says only that a page is as it was sealed, so this
 * also checks that a probe would find each entry, and that they all add up to the run's sum (R4).
 */
public final class RunScan {

  /** Above every entry. */
  static final long END = Long.MAX_VALUE;

  private static final int PAGES_PER_READ = 512;
  private static final int LEAST_PAGES_PER_READ = 8;

  private final IndexRun run;
  private final PageGuide guide;
  private final int pagesPerRead;
  private final RunPage page = new RunPage();
  private final byte[] ahead;
  private final long[] entries;
  private int nextPage;
  private int next;
  private long last;
  private long sum;
  private long valueSum;
  private boolean sound = true;

  RunScan(IndexRun run) {
    this(run, PAGES_PER_READ);
  }

  /** It reads up to so many pages ahead. */
  RunScan(IndexRun run, int mostPages) {
    this.run = run;
    this.guide = run.isSlice() ? new SliceGuide(run) : Outline.read(run);
    this.pagesPerRead = Math.clamp(mostPages, LEAST_PAGES_PER_READ, PAGES_PER_READ);
    this.ahead = new byte[Math.min(pagesPerRead, run.header.pages()) * RunPage.BYTES];
    this.entries = new long[RunPage.ROOM_BITS / run.header.lowBits() + RunPage.SPARE_ENTRIES];
  }

  /** The copy that this scan vouches for. A slice has none. */
  Outline outline() {
    return (Outline) guide;
  }

  /** Above the entries of the first {@code step} of so many equal ranges of fingerprints. */
  static long endOfStep(long step, int steps) {
    return step == steps ? END : Pairs.of((step << Integer.SIZE) / steps, 0);
  }

  public static void check(IndexRun run) {
    RunScan scan = new RunScan(run);
    while (scan.turnPage() && scan.sound) {
      scan.take(scan.page.count);
    }
    scan.requireSound();
  }

  /** Writes the run as it is. */
  static IndexRun copy(IndexRun run, RunOutput output, LongConsumer pace) {
    output.writePadded(copyPages(run, output, pace).encode(run.header.salt()));
    return output.endRun(run.header);
  }

  /**
   * Writes a {@link DraftRun} as the run of its segment, now that this has a place in its shard.
   */
  static IndexRun adopt(IndexRun draft, Outline.Boundary start, long digest, RunOutput output) {
    StoredRun its = draft.header;
    output.writePadded(copyPages(draft, output, _ -> {}).endingAt(digest).encode(its.salt()));
    long sum =
        its.sum() - Outline.termOf(its.count(), its.digest()) + Outline.termOf(its.count(), digest);
    return output.endRun(
        new StoredRun(
            its.shard(),
            start.rank(),
            its.count(),
            start.digest(),
            digest,
            its.target(),
            its.lowBits(),
            its.valueBits(),
            its.pages(),
            its.outlineBytes(),
            its.salt(),
            sum,
            its.tagged(),
            its.slice(),
            its.valueRadix()));
  }

  private static Outline copyPages(IndexRun run, RunOutput output, LongConsumer pace) {
    RunScan scan = new RunScan(run);
    for (int number = 0; number < run.header.pages(); number++) {
      if (number % PAGES_PER_READ == 0) {
        pace.accept((long) scan.pagesInReadAt(number) * RunPage.BYTES);
      }
      scan.readPage(number);
      output.write(scan.page.bytes, RunPage.BYTES);
    }
    return scan.outline();
  }

  /** Adds the next entries to a list, as far as they are below the limit. Returns their sum. */
  long takeBelow(long limit, Pairs into) {
    long before = sum;
    while (turnPage() && entries[next] < limit) {
      int end = page.count;
      while (entries[end - 1] >= limit) {
        end--;
      }
      int at = into.count();
      System.arraycopy(entries, next, into.extend(end - next), at, end - next);
      take(end);
    }
    return sum - before;
  }

  private void take(int end) {
    long terms = 0;
    long values = 0;
    for (int i = next; i < end; i++) {
      terms += Pairs.term(entries[i]);
      values += Pairs.second(entries[i]);
    }
    sum += terms;
    valueSum += values;
    next = end;
  }

  private boolean turnPage() {
    while (next == page.count && nextPage < run.header.pages()) {
      long lowest = page.highest;
      int firstEntry = page.firstEntry + page.count;
      readPage(nextPage);
      sound &=
          page.lowest == lowest
              && page.firstEntry == firstEntry
              && guide.allowsStart(nextPage, lowest);
      try {
        decodePage();
      } catch (IndexOutOfBoundsException e) {
        throw run.damaged("does not match its strings");
      }
      nextPage++;
      next = 0;
    }
    return next < page.count;
  }

  private int pagesInReadAt(int number) {
    return Math.min(pagesPerRead, run.header.pages() - number);
  }

  private void readPage(int number) {
    if (number % pagesPerRead == 0) {
      run.read((long) number * RunPage.BYTES, ahead, 0, pagesInReadAt(number) * RunPage.BYTES);
    }
    System.arraycopy(ahead, number % pagesPerRead * RunPage.BYTES, page.bytes, 0, RunPage.BYTES);
    page.open(run, number);
  }

  private void decodePage() {
    int count = page.count;
    sound &= page.decode(entries);
    long previous = Math.max(last, Pairs.of(page.lowest, 0));
    long falls = 0;
    for (int i = 0; i < count; i++) {
      falls |= entries[i] - previous;
      previous = entries[i];
    }
    sound &= falls >= 0 && Pairs.first(previous) <= page.highest;
    last = previous;
  }

  /** For when every entry has been taken, and the outline has been used. */
  void requireSound() {
    if (!sound
        || page.highest != RunPage.MAX_FINGERPRINT
        || page.firstEntry + page.count != run.count()
        || !addsUp()) {
      throw run.damaged("does not match its strings");
    }
    run.markChecked();
  }

  /** A slice's values are added up with those of its whole level, by the {@link LevelBuilder}. */
  private boolean addsUp() {
    return guide instanceof Outline outline
        ? outline.ends[outline.ends.length - 1] == run.count()
            && valueSum == expectedValueSum(outline)
            && sum + outline.sum() == run.header.sum()
        : sum + IndexRun.sumOfPlace(run.header.slice()) == run.header.sum();
  }

  /** The run's sum is made from its values, so it can't show that they were worked out wrongly. */
  private long expectedValueSum(Outline outline) {
    return run.isExact()
        ? (long) run.count() * (run.count() - 1) / 2
        : IntStream.range(0, outline.ends.length)
            .mapToLong(i -> (long) i * (outline.ends[i] - outline.startOf(i)))
            .sum();
  }
}
