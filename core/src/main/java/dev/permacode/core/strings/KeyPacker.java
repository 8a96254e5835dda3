package dev.permacode.core.strings;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Turns strings into keys, a shape at a time. Reusable; not thread-safe. */
public final class KeyPacker {
  private static final int[] COUNTING = IntStream.range(0, Strings.STRIDE).toArray();

  private final Shapes table;
  private final int batch;

  /** The length of each string's key. */
  private final int[] lengths;

  private final Group[] groups;
  private final int[] plain;
  private int plainCount;
  private final int[] starts;
  private final long[] wrong;
  private final long[] scratch;

  /** The strings of the batch that may have one shape, and a column for each word of digits. */
  private static final class Group {
    final int[] members;
    final long[][] words;
    int count;

    Group(Shape shape, int batch) {
      members = new int[batch];
      words = new long[shape.digitWords()][batch];
    }
  }

  public KeyPacker(Shapes table, int expectedCount) {
    this.table = table;
    this.batch = Math.max(1, Math.min(Strings.STRIDE, expectedCount));
    this.lengths = new int[batch];
    this.groups = new Group[table.shapes.length];
    Arrays.setAll(groups, tag -> new Group(table.shapes[tag], batch));
    this.plain = new int[batch];
    this.starts = new int[batch];
    this.wrong = new long[batch];
    this.scratch = new long[batch];
  }

  /** Adds the keys of a range of strings to a list. A null is packed as the empty string. */
  public void pack(Strings strings, int from, int to, Strings keys) {
    Kernels.Packing kernel = table.packingFor(to - from);
    if (kernel != null) {
      kernel.pack(strings, from, to, keys);
      return;
    }
    for (int first = from; first < to; first += batch) {
      int count = Math.min(batch, to - first);
      sortByLength(strings, first, count);
      for (int tag = 0; tag < groups.length; tag++) {
        if (groups[tag].count > 0) {
          tryShape(tag, strings, first);
        }
      }
      measurePlain(strings, first);
      int firstKey = keys.count();
      keys.extend(lengths, count);
      for (int tag = 0; tag < groups.length; tag++) {
        if (groups[tag].count > 0) {
          emit(tag, strings, first, keys, firstKey);
        }
      }
      emitPlain(strings, first, keys, firstKey);
    }
  }

  /**
   * Makes the {@link Slots} of a range of strings, whose hashes are given. Returns whether any is
   * long, and only then are their keys sure to be in the list.
   */
  public boolean packSlots(
      Strings strings, int from, int to, long[] hashes, int shards, Strings keys, long[] slots) {
    Kernels.Packing kernel = table.packingFor(to - from);
    if (kernel != null && kernel.packSlots(strings, from, to, slots)) {
      Slots.completeOfFirstShape(slots, to - from, hashes, shards);
      return false;
    }
    keys.clear();
    pack(strings, from, to, keys);
    return Slots.of(keys, hashes, shards, slots);
  }

  /** Strings of one length often come in long runs. */
  private void sortByLength(Strings strings, int first, int count) {
    int[] offsets = strings.offsets();
    int tag = table.firstOfLength(strings.length(first));
    if (tag != Shapes.NO_SHAPE
        && strings.allHaveLength(first, first + count, strings.length(first))) {
      System.arraycopy(COUNTING, 0, groups[tag].members, 0, count);
      groups[tag].count = count;
      return;
    }
    for (int i = 0; i < count; i++) {
      propose(i, table.firstOfLength(offsets[first + i + 1] - offsets[first + i]));
    }
  }

  private void propose(int string, int tag) {
    if (tag == Shapes.NO_SHAPE) {
      plain[plainCount++] = string;
    } else {
      Group group = groups[tag];
      group.members[group.count++] = string;
    }
  }

  private void tryShape(int tag, Strings strings, int first) {
    Group group = groups[tag];
    Shape shape = table.shapes[tag];
    locate(group.members, group.count, strings.offsets(), first, starts);
    shape.packDigits(strings.bytes(), starts, group.count, group.words, wrong, scratch);
    if (anyWrong(wrong, group.count)) {
      passOnMisfits(group, table.nextOfSameLength(tag));
    }
    setLengths(group.members, group.count, 1 + shape.packedLength, lengths);
  }

  private static void locate(int[] members, int count, int[] offsets, int first, int[] into) {
    for (int i = 0; i < count; i++) {
      into[i] = offsets[first + members[i]];
    }
  }

  private static boolean anyWrong(long[] wrong, int count) {
    long any = 0;
    for (int i = 0; i < count; i++) {
      any |= wrong[i];
    }
    return any != 0;
  }

  private void passOnMisfits(Group group, int nextTag) {
    int kept = 0;
    for (int i = 0; i < group.count; i++) {
      if (wrong[i] != 0) {
        propose(group.members[i], nextTag);
        continue;
      }
      for (long[] column : group.words) {
        column[kept] = column[i];
      }
      group.members[kept++] = group.members[i];
    }
    group.count = kept;
  }

  private static void setLengths(int[] members, int count, int length, int[] lengths) {
    for (int i = 0; i < count; i++) {
      lengths[members[i]] = length;
    }
  }

  private void measurePlain(Strings strings, int first) {
    for (int i = 0; i < plainCount; i++) {
      int length = strings.length(first + plain[i]);
      lengths[plain[i]] = Shapes.headerLength(Shapes.plainTag(length)) + length;
    }
  }

  private void emit(int tag, Strings strings, int first, Strings keys, int firstKey) {
    Group group = groups[tag];
    Shape shape = table.shapes[tag];
    byte[] target = keys.bytes();
    locate(group.members, group.count, keys.offsets(), firstKey, starts);
    for (int i = 0, count = group.count; i < count; i++) {
      target[starts[i]] = (byte) tag;
    }
    shape.storeDigits(group.words, group.count, target, starts);
    for (int i = 0; shape.hasFreeBytes() && i < group.count; i++) {
      int start = strings.start(first + group.members[i]);
      shape.packFreeBytes(strings.bytes(), start, target, starts[i] + 1);
    }
    group.count = 0;
  }

  private void emitPlain(Strings strings, int first, Strings keys, int firstKey) {
    for (int i = 0; i < plainCount; i++) {
      Shapes.writePlainKey(
          strings, first + plain[i], keys.bytes(), keys.start(firstKey + plain[i]));
    }
    plainCount = 0;
  }
}
