package dev.permacode.core.strings;

import static dev.permacode.core.strings.BlockHeader.malformed;

import dev.permacode.core.Bytes;
import dev.permacode.core.wire.ByteReader;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads a block of packed strings: the form they have both on the wire and on disk.
 *
 * <pre>
 * header   layout (u8), header length (u32), count, plain bytes, number of shapes (varints), shapes
 * UNIFORM  every string packed by the one shape
 * VARIED   the offset of every eighth string and of the end (u32 each), then the strings' keys
 * padding  4 bytes
 * </pre>
 *
 * <p>With {@code LABELLED} added to the layout, the header ends in a {@link LabelLayout}, and a
 * label follows each key. This class takes whole blocks, and {@link BlockReader} parts of them.
 */
public final class PackedBlock {
  public static final int MAX_COUNT = 1 << 16;

  /** The plain bytes that a block should hold at most. Its last string may run over. */
  public static final int TARGET_BYTES = 2 << 20;

  static final byte UNIFORM = 1;
  static final byte VARIED = 2;
  static final byte LABELLED = 4;
  static final int GROUP = 8;
  static final int PADDING = 4;

  /** What a block says that it holds. */
  public record Size(int count, int plainBytes) {}

  private PackedBlock() {}

  public static int countOf(byte[] block) {
    return BlockHeader.of(block).count;
  }

  public static boolean isLabelled(byte[] block) {
    return block.length > 0 && (block[0] & LABELLED) != 0;
  }

  /** Whether a list is as long as one block should be. */
  public static boolean isFull(Strings strings) {
    return strings.count() >= MAX_COUNT || strings.totalBytes() >= TARGET_BYTES;
  }

  /** It doesn't look at the table of shapes. */
  public static Size sizeOf(byte[] block) {
    try {
      ByteReader in = new ByteReader(block, 0, block.length);
      BlockHeader.readLayout(in);
      in.readInt();
      return BlockHeader.readSize(in);
    } catch (IndexOutOfBoundsException e) {
      throw malformed();
    }
  }

  public static Strings unpack(byte[] block) {
    Strings strings = new Strings(0, 0);
    unpack(block, strings);
    return strings;
  }

  /** Adds all of a block's strings to a list. */
  public static void unpack(byte[] block, Strings into) {
    EvenKeys even = evenKeysOf(block);
    if (even != null) {
      even.unpack(0, even.count(), into);
    } else if (isLabelled(block)) {
      unpack(block, new Strings(0, 0), into);
    } else {
      Parts parts = new Parts(block);
      into.reserve(parts.left(), parts.header.plainBytes);
      Strings keys = new Strings(0, 0);
      do {
        parts.addNext(keys, into);
      } while (parts.left() > 0);
    }
  }

  /** Null unless the block is uniform, and has no labels. */
  static @Nullable EvenKeys evenKeysOf(byte[] block) {
    try {
      if (block[0] != UNIFORM) {
        return null;
      }
      BlockHeader header = new BlockHeader(block, 0);
      EvenKeys even = new EvenKeys(header.table, block, header.length, header.count);
      Objects.checkFromIndexSize(even.startOf(header.count), PADDING, block.length);
      header.requirePlainBytes(header.count * even.shape().length);
      return even;
    } catch (IndexOutOfBoundsException e) {
      throw malformed();
    }
  }

  /**
   * Adds all of a block's strings to a list, and returns their keys, which replace {@code keys}.
   */
  public static Keys unpack(byte[] block, Strings keys, Strings into) {
    try {
      BlockHeader header = new BlockHeader(block, 0);
      if (header.labels != null && !header.uniform) {
        return LabelledBlock.unpack(header, block, header.labels, keys, into);
      }
      int before = into.totalBytes();
      Keys packed = unpack(header, block, 0, header.count, keys, into);
      header.requirePlainBytes(into.totalBytes() - before);
      return packed;
    } catch (IndexOutOfBoundsException e) {
      throw malformed();
    }
  }

  /** Unpacks a block a part at a time, so that the strings stay in the processor's cache. */
  public static final class Parts {
    private static final int STRINGS = 64 * GROUP;

    private final byte[] block;
    private final BlockHeader header;
    private final @Nullable EvenKeys even;
    private int done;
    private int plainBytes;

    public Parts(byte[] block) {
      this.block = block;
      this.even = evenKeysOf(block);
      this.header = BlockHeader.of(block);
    }

    public int left() {
      return header.count - done;
    }

    /** Replaces the strings with the next part's. */
    public void next(Strings keys, Strings strings) {
      strings.clear();
      addNext(keys, strings);
    }

    private void addNext(Strings keys, Strings strings) {
      int before = strings.count();
      if (even != null) {
        even.unpack(done, done + Math.min(STRINGS, left()), strings);
      } else if (header.labels != null && !header.uniform) {
        unpack(block, keys, strings);
      } else {
        try {
          unpack(header, block, done, done + Math.min(STRINGS, left()), keys, strings);
        } catch (IndexOutOfBoundsException e) {
          throw malformed();
        }
      }
      done += strings.count() - before;
      plainBytes += strings.totalBytes() - strings.start(before);
      if (left() == 0) {
        header.requirePlainBytes(plainBytes);
      }
    }
  }

  /** The first of the strings must start a group. */
  private static Keys unpack(
      BlockHeader header, byte[] block, int from, int to, Strings keys, Strings into) {
    keys.clear();
    long plain =
        header.uniform
            ? addTags(header, block, from, to, keys)
            : split(header, block, from, to, keys);
    if (plain > header.plainBytes) {
      throw malformed();
    }
    into.reserve(to - from, (int) plain);
    Keys packed = new Keys(header.table, keys);
    packed.unpack(into);
    if (header.labels != null) {
      int first = into.count() - to;
      for (int i = from; i < to; i++) {
        Label label =
            header.labels.read(
                block, header.length + (i + 1) * header.stride() - header.labelBytes);
        keys.setLabel(i - from, label);
        into.setLabel(first + i, label);
      }
    }
    return packed;
  }

  /** Whether all of its keys have one shape, and so one length. */
  public static boolean isUniform(byte[] block) {
    return (block[0] & ~LABELLED) == UNIFORM;
  }

  /** The strings {@code from} to {@code to} of a uniform block, with any labels. */
  public static byte[] slice(byte[] block, int from, int to) {
    BlockHeader whole = new BlockHeader(block, 0);
    byte[] header =
        BlockHeader.withCounts(block, to - from, (to - from) * whole.table.shapes[0].length);
    int length = (to - from) * whole.stride();
    byte[] slice = Arrays.copyOf(header, header.length + length + PADDING);
    System.arraycopy(block, whole.length + from * whole.stride(), slice, header.length, length);
    return slice;
  }

  /** Returns the plain bytes. */
  private static long addTags(BlockHeader header, byte[] block, int from, int to, Strings keys) {
    int stride = header.table.shapes[0].packedLength;
    Objects.checkFromIndexSize(header.length, to * header.stride(), block.length);
    keys.extendEvenly(to - from, 1 + stride);
    byte[] target = keys.bytes();
    for (int i = from, at = 0; i < to; i++, at += 1 + stride) {
      target[at] = 0;
      Bytes.copy(block, header.length + i * header.stride(), target, at + 1, stride);
    }
    return (long) (to - from) * header.table.shapes[0].length;
  }

  /** Returns the plain bytes. */
  private static long split(BlockHeader header, byte[] block, int from, int to, Strings keys) {
    int start = Bytes.getInt(block, header.placeOfOffset(from));
    int end = Bytes.getInt(block, header.placeOfOffset(to + GROUP - 1));
    Objects.checkFromToIndex(start, end, block.length);
    keys.reserve(to - from, end - start);
    long plain = header.table.addKeys(block, start, to - from, keys);
    for (int i = from; i < to; i += GROUP) {
      header.checkOffset(block, i, start + keys.start(i - from));
    }
    if (start + keys.totalBytes() != end) {
      throw malformed();
    }
    return plain;
  }
}
