package dev.permacode.storage;

import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Priority;

/** Reads a range of a slab's strings, and hashes them, a block at a time. */
final class SlabScan {
  /** Takes a block whose strings {@code from} to {@code to} are in the range that was asked for. */
  interface Visitor {
    void visit(Strings strings, long[] hashes, int from, int to, int firstOrdinal);
  }

  private final SlabReader reader;
  private final KeyedHash hash;
  private final Priority priority;
  private final int count;
  private final int fromOrdinal;
  private final int toOrdinal;
  private final Strings keys = new Strings(0, 0);
  private final Strings strings = new Strings(0, 0);
  private long[] hashes = new long[0];
  private int nextBlock;
  private int first;
  private int end;

  SlabScan(Slab slab, KeyedHash hash, int fromOrdinal, int toOrdinal, Priority priority) {
    this.priority = priority;
    this.reader = new SlabReader(slab);
    this.hash = hash;
    this.count = slab.header().count();
    this.fromOrdinal = fromOrdinal;
    this.toOrdinal = toOrdinal;
  }

  static void all(Slab slab, KeyedHash hash, Visitor visitor) {
    range(slab, hash, 0, slab.header().count(), visitor);
  }

  static void range(Slab slab, KeyedHash hash, int fromOrdinal, int toOrdinal, Visitor visitor) {
    SlabScan scan = new SlabScan(slab, hash, fromOrdinal, toOrdinal, Priority.LOAD);
    while (scan.next()) {
      scan.show(visitor);
    }
  }

  /** Reads the range's next block, if there is one. */
  boolean next() {
    int[] firsts = reader.contents().blockOrdinals();
    while (nextBlock < firsts.length && firsts[nextBlock] < toOrdinal) {
      int block = nextBlock++;
      first = firsts[block];
      end = nextBlock < firsts.length ? firsts[nextBlock] : count;
      if (end > fromOrdinal) {
        strings.clear();
        PackedBlock.unpack(reader.block(block, priority), keys, strings);
        hashes = hash.ofAll(strings);
        return true;
      }
    }
    return false;
  }

  void show(Visitor visitor) {
    int from = Math.max(fromOrdinal, first) - first;
    visitor.visit(strings, hashes, from, Math.min(toOrdinal, end) - first, first);
  }
}
