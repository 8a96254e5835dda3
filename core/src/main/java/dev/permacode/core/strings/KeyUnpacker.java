package dev.permacode.core.strings;

import java.util.Arrays;

/** Turns keys back into strings, a shape at a time. */
final class KeyUnpacker {
  /** With fewer keys, each shape has too few for its loops. */
  private static final int LEAST_KEYS = 192;

  private static final int END = -1;

  private final Shapes table;
  private final Strings keys;
  private final int batch;

  /** For each shape, the batch's last key that has it; and for each key, the one before. */
  private final int[] lastOfShape;

  private final int[] previous;

  /** For the members of one shape: where their packed forms are, and where their strings go. */
  private final int[] sources;

  private final int[] targets;
  private final long[] scratch;

  private KeyUnpacker(Keys packed) {
    this.table = packed.shapes();
    this.keys = packed.list();
    this.batch = Math.min(Strings.STRIDE, keys.count());
    this.lastOfShape = new int[table.shapes.length];
    this.previous = new int[batch];
    this.sources = new int[batch];
    this.targets = new int[batch];
    this.scratch = new long[batch];
  }

  static void unpack(Keys packed, Strings into) {
    int count = packed.list().count();
    if (count >= LEAST_KEYS) {
      new KeyUnpacker(packed).unpackAll(into);
      return;
    }
    for (int index = 0; index < count; index++) {
      packed.unpack(index, into);
    }
  }

  private void unpackAll(Strings into) {
    for (int from = 0; from < keys.count(); from += batch) {
      int first = into.count();
      layOut(from, Math.min(keys.count(), from + batch), into);
      for (int tag = 0; tag < lastOfShape.length; tag++) {
        if (lastOfShape[tag] != END) {
          int count = locate(lastOfShape[tag], from, into, first);
          table.shapes[tag].unpack(keys.bytes(), sources, into.bytes(), targets, count, scratch);
        }
      }
    }
  }

  /** Makes room for the strings, and fills in those that have no shape. */
  private void layOut(int from, int to, Strings into) {
    Arrays.fill(lastOfShape, END);
    byte[] bytes = keys.bytes();
    for (int i = from; i < to; i++) {
      int tag = bytes[keys.start(i)] & 0xFF;
      if (tag < Shapes.FIRST_PLAIN_TAG) {
        into.extend(table.shapes[tag].length);
        previous[i - from] = lastOfShape[tag];
        lastOfShape[tag] = i - from;
      } else {
        table.unpack(bytes, keys.start(i), into);
      }
    }
  }

  private int locate(int last, int firstKey, Strings into, int firstString) {
    int count = 0;
    for (int member = last; member != END; member = previous[member]) {
      sources[count] = keys.start(firstKey + member) + 1;
      targets[count++] = into.start(firstString + member);
    }
    return count;
  }
}
