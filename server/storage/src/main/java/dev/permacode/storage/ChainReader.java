package dev.permacode.storage;

import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Cache;
import dev.permacode.storage.cache.Priority;
import dev.permacode.storage.cache.Ranges;
import org.jspecify.annotations.Nullable;

/** Decodes in the shards of one dictionary. Reusable; not thread-safe. */
final class ChainReader {

  /** Few enough that their pages stay in the processor's caches. */
  private static final int BATCH = 1024;

  private static final int NEAR = 64;
  private static final int PAGES_IN_A_STEP = 8;

  private final Ranges ranges = new Ranges();
  private final boolean fromDisk;
  private @Nullable SlabReader reader;

  /** {@code fromDisk} says whether a read saved is worth more than the processor's time. */
  ChainReader(boolean fromDisk) {
    this.fromDisk = fromDisk;
  }

  /** See {@link Finder#decode}. */
  boolean decode(Chain[] chains, long[] codes, Decoded into) {
    if (codes.length == 0 || chains[0].links().isEmpty()) {
      return codes.length == 0;
    }
    Cache cache = chains[0].links().getFirst().slab().file().cache();
    Slab[] slabs = new Slab[Math.min(codes.length, Math.min(BATCH, cache.batchPages()))];
    int[] ordinals = new int[slabs.length];
    for (int from = 0, count; from < codes.length && !into.isFull(); from += count) {
      count = readStretch(cache, chains, codes, from, into);
      if (count > 0) {
        continue;
      }
      count = Math.min(slabs.length, codes.length - from);
      if (!locate(chains, codes, from, count, slabs, ordinals)) {
        return false;
      }
      if (fromDisk && areScattered(slabs, ordinals, count)) {
        readByGuides(cache, slabs, ordinals, count, into);
      } else {
        readByOffsets(cache, slabs, ordinals, count, into);
      }
    }
    return true;
  }

  /**
   * Reads the codes from one on that rise in small steps through one segment, as those of an export
   * do, and returns their count. It reads none if they are few.
   */
  @SuppressWarnings("ReferenceEquality") // The rows of one shard share their chain.
  private int readStretch(Cache cache, Chain[] chains, long[] codes, int from, Decoded into) {
    Link link = chains[from].linkReaching(codes[from]);
    int first = link == null ? -1 : link.ordinalOf(codes[from]);
    if (link == null || first < 0) {
      return 0;
    }
    SlabHeader header = link.slab().header();
    long inPage = Math.max(1, header.count() / header.pages());
    long lastCode =
        codes[from] + (long) Math.min(BATCH, cache.batchPages()) * header.count() / header.pages();
    int to = from + 1;
    while (to < codes.length
        && chains[to] == chains[from]
        && codes[to] > codes[to - 1]
        && codes[to] <= Math.min(lastCode, codes[to - 1] + PAGES_IN_A_STEP * inPage)) {
      to++;
    }
    // A link skips either ordinals or codes, never both, so if the ends agree all between do.
    while (to - from >= NEAR
        && link.ordinalOf(codes[to - 1]) - first != codes[to - 1] - codes[from]) {
      to = (from + to) >>> 1;
    }
    if (to - from < NEAR) {
      return 0;
    }
    SlabReader strings = readerOf(link.slab());
    strings.want(first, first + (int) (codes[to - 1] - codes[from]) + 1, ranges);
    for (int i = from; fromDisk && i < to; i++) {
      strings.wantOffset(first + (int) (codes[i] - codes[from]), ranges);
    }
    fetch(cache);
    int[] ordinals = new int[to - from];
    for (int i = from; i < to; i++) {
      ordinals[i - from] = first + (int) (codes[i] - codes[from]);
    }
    boolean mayCopy = !into.hasErased(from, to);
    for (int done = 0; done < ordinals.length && !into.isFull(); ) {
      int copied = mayCopy ? strings.copyPacked(ordinals, done, into) : 0;
      if (copied == 0) {
        strings.read(ordinals[done], into.plain);
      }
      done += Math.max(1, copied);
    }
    return to - from;
  }

  /** Whether so many rows in turn are of one shard that they may be read as a stretch. */
  @SuppressWarnings("ReferenceEquality") // As above.
  static boolean mayCopyPacked(Chain[] chains) {
    for (int row = 1, same = 1; row < chains.length; row++) {
      same = chains[row] == chains[row - 1] ? same + 1 : 1;
      if (same == NEAR) {
        return true;
      }
    }
    return false;
  }

  /** Strings that lie close together share the reads of their offsets. */
  private static boolean areScattered(Slab[] slabs, int[] ordinals, int count) {
    int near = 0;
    for (int i = 1; i < count; i++) {
      near += slabs[i] == slabs[i - 1] && Math.abs(ordinals[i] - ordinals[i - 1]) < NEAR ? 1 : 0;
    }
    return 2 * near < count;
  }

  private boolean locate(
      Chain[] chains, long[] codes, int from, int count, Slab[] slabs, int[] ordinals) {
    for (int i = 0; i < count; i++) {
      Link link = chains[from + i].linkReaching(codes[from + i]);
      if (link == null) {
        return false;
      }
      slabs[i] = link.slab();
      ordinals[i] = link.ordinalOf(codes[from + i]);
      if (ordinals[i] < 0) {
        return false;
      }
    }
    return true;
  }

  /** Skips to each string from one whose place is known, since a block's offsets take a read. */
  private void readByGuides(Cache cache, Slab[] slabs, int[] ordinals, int count, Decoded into) {
    for (int i = 0; i < count; i++) {
      readerOf(slabs[i]).want(ordinals[i], ordinals[i] + 1, ranges);
    }
    cache.fetch(ranges, Priority.LOAD);
    for (int i = 0; i < count && !into.isFull(); i++) {
      readerOf(slabs[i]).read(ordinals[i], ordinals[i] + 1, into.plain);
    }
  }

  private void fetch(Cache cache) {
    ranges.prefetch();
    cache.fetch(ranges, Priority.LOAD);
  }

  private void readByOffsets(Cache cache, Slab[] slabs, int[] ordinals, int count, Decoded into) {
    boolean even = true;
    for (int i = 0; i < count; i++) {
      even &= readerOf(slabs[i]).contents().guide().isEven();
    }
    for (int i = 0; !even && i < count; i++) {
      readerOf(slabs[i]).wantHeader(ordinals[i], ranges);
    }
    fetch(cache);
    for (int i = 0; !even && i < count; i++) {
      readerOf(slabs[i]).wantOffset(ordinals[i], ranges);
    }
    fetch(cache);
    for (int i = 0; i < count; i++) {
      readerOf(slabs[i]).wantString(ordinals[i], ranges);
    }
    fetch(cache);
    for (int i = 0; i < count && !into.isFull(); i++) {
      readerOf(slabs[i]).read(ordinals[i], into.plain);
    }
  }

  /** Adds the code's string to a list, and returns whether the code is in the link. */
  boolean decode(Link link, long code, Strings into) {
    int ordinal = link.ordinalOf(code);
    if (ordinal >= 0) {
      readerOf(link.slab()).read(ordinal, into);
    }
    return ordinal >= 0;
  }

  private SlabReader readerOf(Slab slab) {
    if (reader == null) {
      reader = new SlabReader(slab, Slab::open, fromDisk);
    }
    return reader.moveTo(slab);
  }
}
