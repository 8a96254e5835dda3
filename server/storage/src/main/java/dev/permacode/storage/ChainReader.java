package dev.permacode.storage;

import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes and decodes in the shards of one dictionary. Reusable; not thread-safe. */
final class ChainReader {
  private final int shards;
  private final Prefetch pages = new Prefetch();
  private @Nullable SlabReader reader;
  private int[] missing = new int[0];

  /** The strings {@code from} to {@code to}, all of one shard, and where to look for them. */
  static final class Part {
    private final List<Link> links;
    private final int from;
    private int to;

    /** Whether some may have been found since {@code to} was set. */
    private boolean searched;

    Part(Chain chain, long size, int from, int to) {
      this(chain.between(0, size), from, to);
    }

    private Part(List<Link> links, int from, int to) {
      this.links = links;
      this.from = from;
      this.to = to;
    }
  }

  ChainReader(int shards) {
    this.shards = shards;
  }

  /**
   * For strings {@code from} to {@code to}, all of this shard and so far without codes, sets those
   * codes that are at most {@code size}.
   */
  void encode(
      Chain chain, long size, Strings strings, long[] hashes, int from, int to, long[] codes) {
    encode(chain.between(0, size), size, strings, hashes, from, to, codes);
  }

  void encode(
      List<Link> links, long size, Strings strings, long[] hashes, int from, int to, long[] codes) {
    encode(List.of(new Part(links, from, to)), size, strings, hashes, codes);
  }

  /**
   * The same for many shards at once, so that their waits for memory overlap. Uses up the parts.
   */
  void encode(List<Part> parts, long size, Strings strings, long[] hashes, long[] codes) {
    if (missing.length < codes.length) {
      missing = new int[codes.length + codes.length / 8];
    }
    int depth = 0;
    long lookups = 0;
    Slab some = null;
    for (Part part : parts) {
      markMissing(part.from, part.to);
      depth = Math.max(depth, part.links.size());
      lookups += (long) (part.to - part.from) * part.links.size();
      some = part.links.isEmpty() ? some : part.links.getFirst().slab();
    }
    if (some == null) {
      return;
    }
    int batch = pages.begin(some, lookups);
    Search search = new Search(shards, this::readerOf, pages, batch, size, strings, hashes, codes);
    // A string that is found is its own proof, so the index's pages are checked only for the rest.
    search.setGlancing(true);
    searchLinks(search, parts, depth, codes);
    search.setGlancing(false);
    searchLinks(search, parts, depth, codes);
  }

  private void searchLinks(Search search, List<Part> parts, int depth, long[] codes) {
    for (int link = 0; link < depth; link++) {
      for (Part part : parts) {
        if (link < part.links.size()) {
          part.to = part.searched ? keepMissing(part.from, part.to, codes) : part.to;
          part.searched = search.add(part.links.get(link), missing, part.from, part.to);
        }
      }
      search.endOfLink();
    }
    search.finish();
  }

  private void markMissing(int from, int to) {
    for (int i = from; i < to; i++) {
      missing[i] = i;
    }
  }

  private int keepMissing(int from, int to, long[] codes) {
    int kept = from;
    for (int i = from; i < to; i++) {
      int index = missing[i];
      missing[kept] = index;
      kept += (int) ((codes[index] - 1) >>> 63);
    }
    return kept;
  }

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
