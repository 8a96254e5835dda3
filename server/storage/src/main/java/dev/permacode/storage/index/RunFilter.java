package dev.permacode.storage.index;

import static dev.permacode.core.env.Memory.PAGE_BYTES;

import dev.permacode.core.Digests;
import dev.permacode.storage.cache.UnsavedPages;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A Bloom filter of a run's fingerprints, which the cache keeps in place of a run that it has no
 * room for. Only the keys that pass it cost a read of the run. It is never stored.
 *
 * <p>A fingerprint's bits are all in one <em>block</em>, which has a checksum as a run's page does.
 * A block that is missing or fails it lets every key pass, so only a sound one proves a miss (R4).
 */
public final class RunFilter {
  private static final int BLOCK_BYTES = RunPage.BYTES;
  private static final int BLOCK_BITS = Byte.SIZE * RunPage.CHECKSUM_AT;
  private static final int BLOCKS_IN_PAGE = PAGE_BYTES / BLOCK_BYTES;

  /** More would take longer to build, for few fewer reads. */
  private static final int MOST_BITS_SET = 6;

  private final UnsavedPages pages;
  private final int blocks;
  private final int bitsSet;

  /** What says where a fingerprint's bits are. The blocks' checksums cover it. */
  private record Shape(int blocks, int bitsSet) {
    long salt(IndexRun run) {
      return Digests.fold(run.header.salt(), blocks, bitsSet);
    }

    int blockOf(long fingerprint) {
      return (int) ((fingerprint * blocks) >>> Integer.SIZE);
    }

    /** Above the entries of the earlier blocks, and below all others. */
    long startOf(int block) {
      return block == blocks
          ? RunScan.END
          : Pairs.of(Math.ceilDiv((long) block << Integer.SIZE, blocks), 0);
    }

    void set(long fingerprint, byte[] block) {
      long hash = Digests.mix(fingerprint);
      for (int i = 0; i < bitsSet; i++, hash *= BLOCK_BITS) {
        int bit = (int) Math.unsignedMultiplyHigh(hash, BLOCK_BITS);
        block[bit >>> 3] |= (byte) (1 << (bit & 7));
      }
    }

    boolean isSet(long fingerprint, byte[] block) {
      long hash = Digests.mix(fingerprint);
      int all = 1;
      for (int i = 0; i < bitsSet; i++, hash *= BLOCK_BITS) {
        int bit = (int) Math.unsignedMultiplyHigh(hash, BLOCK_BITS);
        all &= block[bit >>> 3] >> (bit & 7);
      }
      return all != 0;
    }
  }

  private RunFilter(UnsavedPages pages, Shape shape) {
    this.pages = pages;
    this.blocks = shape.blocks;
    this.bitsSet = shape.bitsSet;
  }

  private static Shape shapeOf(IndexRun run, int pages) {
    int blocks = pages * BLOCKS_IN_PAGE;
    long best = Math.round(Math.log(2) * blocks * BLOCK_BITS / run.count());
    return new Shape(blocks, Math.clamp(best, 1, MOST_BITS_SET));
  }

  /** The share of absent keys that would pass a filter of so many pages. */
  public static double shareThatPasses(IndexRun run, int pages) {
    Shape shape = shapeOf(run, pages);
    double setsOfEachBit = (double) shape.bitsSet * run.count() / shape.blocks / BLOCK_BITS;
    return Math.pow(1 - Math.exp(-setsOfEachBit), shape.bitsSet);
  }

  /**
   * Reads the whole run, and gives it a filter in these pages. Each entry must pass the filter as
   * the cache has it, and those that pass must make the run's sum (R4).
   *
   * @param pace hears how many of the run's bytes have been read
   */
  public static void build(IndexRun run, UnsavedPages pages, LongConsumer pace) {
    Shape shape = shapeOf(run, pages.count());
    int blocks = shape.blocks;
    RunFilter filter = new RunFilter(pages, shape);
    RunScan scan = new RunScan(run);
    Pairs entries = new Pairs();
    byte[] page = new byte[PAGE_BYTES];
    byte[] block = new byte[BLOCK_BYTES];
    for (int first = 0; first < blocks; first += BLOCKS_IN_PAGE) {
      long sum = 0;
      entries.clear();
      for (int number = first; number < first + BLOCKS_IN_PAGE; number++) {
        int from = entries.count();
        sum += scan.takeBelow(shape.startOf(number + 1), entries);
        Arrays.fill(block, (byte) 0);
        for (int i = from; i < entries.count(); i++) {
          shape.set(Pairs.first(entries.get(i)), block);
        }
        RunPage.seal(block, RunPage.CHECKSUM_AT, shape.salt(run), number);
        System.arraycopy(block, 0, page, (number - first) * BLOCK_BYTES, BLOCK_BYTES);
      }
      pages.put(first / BLOCKS_IN_PAGE, page);
      if (filter.sumOfPassing(run, entries) != sum) {
        pages.forget((long) first * BLOCK_BYTES);
        return;
      }
      pace.accept(run.bytes() / pages.count());
    }
    scan.requireSound();
    run.setFilter(filter);
  }

  private long sumOfPassing(IndexRun run, Pairs entries) {
    int count = entries.count();
    addPassing(run, entries, 0, count);
    long sum = 0;
    for (int i = count; i < entries.count(); i++) {
      sum += Pairs.term(entries.get(i));
    }
    return sum;
  }

  public UnsavedPages pages() {
    return pages;
  }

  /** Adds again, at the list's end, those {@code from} to {@code to} that the run may have. */
  public void addPassing(IndexRun run, Pairs wanted, int from, int to) {
    // A copy, or a bit could flip in it after the checksum had passed.
    Shape shape = new Shape(blocks, bitsSet);
    long salt = shape.salt(run);
    byte[] block = new byte[BLOCK_BYTES];
    for (int next = from; next < to; ) {
      int number = shape.blockOf(Pairs.first(wanted.get(next)));
      boolean sound = read(number, salt, block);
      for (; next < to && shape.blockOf(Pairs.first(wanted.get(next))) == number; next++) {
        if (!sound || shape.isSet(Pairs.first(wanted.get(next)), block)) {
          wanted.add(wanted.get(next));
        }
      }
    }
  }

  private boolean read(int number, long salt, byte[] into) {
    long position = Integer.toUnsignedLong(number) * BLOCK_BYTES;
    boolean sound =
        pages.read(position, into) && RunPage.isSound(into, RunPage.CHECKSUM_AT, salt, number);
    if (!sound) {
      pages.forget(position);
    }
    return sound;
  }
}
