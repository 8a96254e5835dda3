package dev.permacode.storage;

import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import org.jspecify.annotations.Nullable;

/** Decodes in the shards of one dictionary. Reusable; not thread-safe. */
final class ChainReader {

  private final Prefetch pages = new Prefetch();
  private @Nullable SlabReader reader;

  /** See {@link Finder#decode}. */
  boolean decode(Chain[] chains, long[] codes, Strings into) {
    if (codes.length == 0 || chains[0].links().isEmpty()) {
      return codes.length == 0;
    }
    Slab[] slabs = new Slab[pages.begin(chains[0].links().getFirst().slab(), codes.length)];
    int[] ordinals = new int[slabs.length];
    for (int from = 0; from < codes.length && !PackedBlock.isFull(into); from += slabs.length) {
      int count = Math.min(slabs.length, codes.length - from);
      if (!locate(chains, codes, from, count, slabs, ordinals)) {
        return false;
      }
      read(slabs, ordinals, count, into);
    }
    return true;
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

  private void read(Slab[] slabs, int[] ordinals, int count, Strings into) {
    for (int i = 0; i < count; i++) {
      readerOf(slabs[i]).wantHeader(ordinals[i], pages);
    }
    pages.run();
    for (int i = 0; i < count; i++) {
      readerOf(slabs[i]).wantOffset(ordinals[i], pages);
    }
    pages.run();
    for (int i = 0; i < count; i++) {
      readerOf(slabs[i]).wantString(ordinals[i], pages);
    }
    pages.run();
    for (int i = 0; i < count && !PackedBlock.isFull(into); i++) {
      readerOf(slabs[i]).read(ordinals[i], into);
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
      reader = new SlabReader(slab);
    }
    return reader.moveTo(slab);
  }
}
