package dev.permacode.core.strings;

import dev.permacode.core.Bytes;
import dev.permacode.core.wire.ByteWriter;
import java.util.Arrays;

/** Writes one block of chosen keys, in the layout that {@link PackedBlock} describes. */
public final class Packer {
  /** Below this, a block keeps only some of a table that was made for many more strings. */
  private static final int KEY_BYTES_PER_TABLE_BYTE = 4;

  private static final int SMALL_TABLE_BYTES = 512;

  private final Shapes table;
  private final Strings keys;
  private final int[] chosen;
  private final int from;
  private int to;
  private int plainBytes;
  private int keyBytes;
  private int shapeless;
  private int firstTag = Shapes.LONG_TAG;
  private int differingTags;
  private boolean takesAllInTurn;

  /**
   * Takes the keys {@code chosen[from]}, {@code chosen[from + 1]} and so on, before {@code limit},
   * until the block is full or has {@code maxBytes} of strings.
   */
  public Packer(Keys packed, int[] chosen, int from, int limit, int maxBytes) {
    this.table = packed.shapes();
    this.keys = packed.list();
    this.chosen = chosen;
    this.from = from;
    this.to = from;
    int end = Math.min(limit, from + PackedBlock.MAX_COUNT);
    if (from < end) {
      firstTag = keys.bytes()[keys.start(chosen[from])] & 0xFF;
    }
    while (to < end && plainBytes < maxBytes) {
      measure(Math.min(end, to + Strings.STRIDE), maxBytes);
    }
  }

  /** Packs strings that are few enough for one block. */
  public static byte[] pack(Strings strings) {
    return ofAll(Keys.of(strings), Integer.MAX_VALUE).asItIs();
  }

  static Packer ofAll(Keys keys, int maxBytes) {
    int[] all = new int[keys.list().count()];
    for (int index = 0; index < all.length; index++) {
      all[index] = index;
    }
    Packer packer = new Packer(keys, all, 0, all.length, maxBytes);
    packer.takesAllInTurn = true;
    return packer;
  }

  private void measure(int end, int maxBytes) {
    byte[] bytes = keys.bytes();
    int next = to;
    for (; next < end && plainBytes < maxBytes; next++) {
      int at = keys.start(chosen[next]);
      int tag = bytes[at] & 0xFF;
      differingTags |= tag ^ firstTag;
      shapeless += tag >= Shapes.FIRST_PLAIN_TAG ? 1 : 0;
      plainBytes += table.plainLength(bytes, at);
      keyBytes += keys.length(chosen[next]);
    }
    to = next;
  }

  /** Where in {@code chosen} the next block starts. */
  public int end() {
    return to;
  }

  /** The size of the block's strings when they are unpacked. */
  public int plainBytes() {
    return plainBytes;
  }

  /** Whether the shapes fit most of the strings. If not, learning from these may do better. */
  public boolean isWellPacked() {
    return 2 * shapeless <= to - from;
  }

  public byte[] block() {
    if (isUniform() || table.encoded.length * KEY_BYTES_PER_TABLE_BYTE <= keyBytes) {
      return asItIs();
    }
    Shapes fewer = cheapestTable();
    Strings kept = new Strings(to - from, plainBytes + 3 * (to - from));
    Strings one = new Strings(1, 0);
    for (int i = from; i < to; i++) {
      int tag = tagOf(i);
      if (tag < fewer.shapes.length || tag >= Shapes.FIRST_PLAIN_TAG) {
        kept.add(keys, chosen[i]);
      } else {
        one.clear();
        table.unpack(keys.bytes(), keys.start(chosen[i]), one);
        Shapes.addPlainKey(one, 0, kept);
        kept.setLabel(i - from, keys.label(chosen[i]));
      }
    }
    return ofAll(new Keys(fewer, kept), Integer.MAX_VALUE).asItIs();
  }

  /** Like {@link #block}, unless the strings are so few that they will be packed again anyway. */
  byte[] blockToKeep() {
    return table.encoded.length <= SMALL_TABLE_BYTES ? asItIs() : block();
  }

  private int tagOf(int index) {
    return keys.bytes()[keys.start(chosen[index])] & 0xFF;
  }

  /**
   * The commonest shapes come first. There are few choices, so readers know most tables already.
   */
  private Shapes cheapestTable() {
    int[] members = new int[Shapes.FIRST_PLAIN_TAG + 1];
    for (int i = from; i < to; i++) {
      members[Math.min(tagOf(i), Shapes.FIRST_PLAIN_TAG)]++;
    }
    Shapes best = table.first(0);
    for (int tag = 0, saved = 0, mostSaved = 0; tag < table.shapes.length; ) {
      saved += members[tag] * (table.shapes[tag].length - table.shapes[tag].packedLength);
      tag++;
      if ((Integer.bitCount(tag) == 1 || tag == table.shapes.length)
          && saved - table.first(tag).encoded.length > mostSaved) {
        best = table.first(tag);
        mostSaved = saved - best.encoded.length;
      }
    }
    return best;
  }

  private boolean isUniform() {
    return differingTags == 0 && firstTag < Shapes.FIRST_PLAIN_TAG;
  }

  private byte[] asItIs() {
    byte[] block = isUniform() ? uniform() : varied();
    return keys.hasLabels() ? LabelledBlock.of(block, i -> keys.label(chosen[from + i])) : block;
  }

  private static byte[] header(byte layout, Shapes shapes, int count, int plainBytes) {
    ByteWriter out = new ByteWriter(16 + shapes.encoded.length);
    out.writeByte(layout);
    out.writeInt(0);
    out.writeCount(count);
    out.writeCount(plainBytes);
    out.writeBytes(shapes.encoded, 0, shapes.encoded.length);
    byte[] header = out.toArray();
    Bytes.setInt(header, 1, header.length);
    return header;
  }

  /** A block for so many strings of one shape, whose keys are yet to be written. */
  static byte[] emptyUniform(Shapes table, int tag, int count) {
    Shape shape = table.shapes[tag];
    Shapes own = table.shapes.length == 1 ? table : new Shapes(shape);
    byte[] header = header(PackedBlock.UNIFORM, own, count, count * shape.length);
    return Arrays.copyOf(header, header.length + count * shape.packedLength + PackedBlock.PADDING);
  }

  private byte[] uniform() {
    byte[] block = emptyUniform(table, firstTag, to - from);
    int stride = table.shapes[firstTag].packedLength;
    int end = block.length - PackedBlock.PADDING;
    for (int first = from; first < to; first += Strings.STRIDE) {
      copyUntagged(
          first, Math.min(to, first + Strings.STRIDE), block, end - (to - first) * stride, stride);
    }
    return block;
  }

  private void copyUntagged(int first, int end, byte[] block, int at, int stride) {
    for (int i = first; i < end; i++) {
      Bytes.copy(keys.bytes(), keys.start(chosen[i]) + 1, block, at + (i - first) * stride, stride);
    }
  }

  private byte[] varied() {
    byte[] header = header(PackedBlock.VARIED, table, to - from, plainBytes);
    int groups = (to - from + PackedBlock.GROUP - 1) / PackedBlock.GROUP;
    int at = header.length + Integer.BYTES * (groups + 1);
    byte[] block = Arrays.copyOf(header, at + keyBytes + PackedBlock.PADDING);
    if (takesAllInTurn) {
      System.arraycopy(keys.bytes(), 0, block, at, keyBytes);
      for (int group = 0; group <= groups; group++) {
        int first = Math.min(to, group * PackedBlock.GROUP);
        Bytes.setInt(block, header.length + Integer.BYTES * group, at + keys.start(first));
      }
      return block;
    }
    for (int group = 0; group < groups; group++) {
      Bytes.setInt(block, header.length + Integer.BYTES * group, at);
      at = copyGroup(from + group * PackedBlock.GROUP, block, at);
    }
    Bytes.setInt(block, header.length + Integer.BYTES * groups, at);
    return block;
  }

  private int copyGroup(int first, byte[] block, int start) {
    byte[] bytes = keys.bytes();
    int[] starts = keys.offsets();
    int at = start;
    for (int i = first, end = Math.min(to, first + PackedBlock.GROUP); i < end; i++) {
      int source = starts[chosen[i]];
      int length = starts[chosen[i] + 1] - source;
      // As much for each, since the processor could not predict a key's length.
      boolean hasRoom = at <= block.length - PackedBlock.PADDING - Strings.SLACK;
      if (hasRoom && length <= Strings.SLACK) {
        System.arraycopy(bytes, source, block, at, Strings.SLACK);
      } else {
        System.arraycopy(bytes, source, block, at, length);
      }
      at += length;
    }
    return at;
  }
}
