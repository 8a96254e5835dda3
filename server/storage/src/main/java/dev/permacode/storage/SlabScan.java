package dev.permacode.storage;

import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;

/** Reads a slab's strings and their hashes a block at a time. */
final class SlabScan {
  /** Takes a block whose strings {@code from} to {@code to} are in the range that was asked for. */
  interface Visitor {
    void visit(Strings strings, long[] hashes, int from, int to, int firstOrdinal);
  }

  private SlabScan() {}

  static void all(Slab slab, KeyedHash hash, Visitor visitor) {
    range(slab, hash, 0, slab.header().count(), visitor);
  }

  static void range(Slab slab, KeyedHash hash, int fromOrdinal, int toOrdinal, Visitor visitor) {
    SlabReader reader = new SlabReader(slab);
    int[] firsts = reader.contents().blockOrdinals();
    Strings strings = new Strings();
    for (int block = 0; block < firsts.length && firsts[block] < toOrdinal; block++) {
      int end = block + 1 < firsts.length ? firsts[block + 1] : slab.header().count();
      if (end > fromOrdinal) {
        strings.clear();
        PackedBlock.unpack(reader.block(block), strings);
        int first = firsts[block];
        int from = Math.max(fromOrdinal, first) - first;
        visitor.visit(strings, hash.ofAll(strings), from, Math.min(toOrdinal, end) - first, first);
      }
    }
  }
}
