package dev.permacode.storage;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.KeyedHash;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.core.strings.Strings;
import dev.permacode.storage.cache.Priority;
import org.jspecify.annotations.Nullable;

/** Reads a range of a slab's strings, and hashes them, a part of a block at a time. */
final class SlabScan {
  /** Takes a part whose strings {@code from} to {@code to} are in the range that was asked for. */
  interface Visitor {
    void visit(Strings strings, long[] hashes, int from, int to, int firstOrdinal);
  }

  private final Slab slab;
  private final SlabReader reader;
  private final KeyedHash hash;
  private final Priority priority;
  private final int count;
  private final int fromOrdinal;
  private final int toOrdinal;
  private final Strings keys = new Strings(0, 0);
  private final Strings strings = new Strings(0, 0);
  private long[] hashes = new long[0];
  private PackedBlock.@Nullable Parts parts;
  private int nextBlock;
  private int first;
  private int end;

  SlabScan(Slab slab, KeyedHash hash, int fromOrdinal, int toOrdinal, Priority priority) {
    this.priority = priority;
    this.slab = slab;
    this.reader = new SlabReader(slab);
    this.hash = hash;
    this.count = slab.header().count();
    this.fromOrdinal = fromOrdinal;
    this.toOrdinal = toOrdinal;
  }

  static void all(Slab slab, KeyedHash hash, Visitor visitor) {
    range(slab, hash, 0, slab.header().count(), Priority.LOAD, visitor);
  }

  static void range(
      Slab slab,
      KeyedHash hash,
      int fromOrdinal,
      int toOrdinal,
      Priority priority,
      Visitor visitor) {
    SlabScan scan = new SlabScan(slab, hash, fromOrdinal, toOrdinal, priority);
    while (scan.next()) {
      scan.show(visitor);
    }
  }

  /** Reads the range's next part, if there is one. */
  boolean next() {
    int[] firsts = reader.contents().blockOrdinals();
    while (end < toOrdinal) {
      if (parts != null && parts.left() > 0) {
        parts.next(keys, strings);
        first = end;
        end += strings.count();
        if (end > fromOrdinal) {
          hashes = hashes.length == strings.count() ? hashes : new long[strings.count()];
          hash.ofRange(strings, 0, hashes.length, hashes, 0);
          return true;
        }
      } else if (nextBlock < firsts.length) {
        enterBlock(firsts, nextBlock++);
      } else {
        break;
      }
    }
    return false;
  }

  private void enterBlock(int[] firsts, int block) {
    int endOfBlock = block + 1 < firsts.length ? firsts[block + 1] : count;
    if (endOfBlock > fromOrdinal) {
      parts = new PackedBlock.Parts(reader.block(block, priority));
      end = firsts[block];
      if (end + parts.left() != endOfBlock) {
        slab.forgetContents();
        throw PermacodeException.damaged(
            "A block has another number of strings than its slab says.");
      }
    }
  }

  void show(Visitor visitor) {
    int from = Math.max(fromOrdinal, first) - first;
    visitor.visit(strings, hashes, from, Math.min(toOrdinal, end) - first, first);
  }
}
