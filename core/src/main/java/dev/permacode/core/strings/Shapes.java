package dev.permacode.core.strings;

import dev.permacode.core.Bytes;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.wire.ByteReader;
import dev.permacode.core.wire.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table of shapes, which turns each string into a <em>key</em>: a tag, then the packed string. A
 * tag below 64 names the first shape that fits. Otherwise the string is plain, and the tag is 64
 * plus its length, or 255 followed by a u16 length. Equal strings have equal keys.
 */
public final class Shapes {
  static final int FIRST_PLAIN_TAG = ShapeLearner.MAX_SHAPES;
  static final int LONG_TAG = 255;
  static final int NO_SHAPE = -1;

  /** Most blocks have the same few tables, which are slow to parse and would fill the heap. */
  private static final Map<Encoded, Shapes> PARSED = new ConcurrentHashMap<>();

  /** Each of a load's writers has a table or two. One takes about 10 KB. */
  private static final int MAX_PARSED = 512;

  /** It leaves every string plain. */
  static final Shapes NONE = new Shapes();

  final Shape[] shapes;

  /** The number of shapes (a varint), then each. */
  final byte[] encoded;

  private final byte[] firstOfLength;
  private final byte[] nextOfSameLength;

  // By tag. A long string's key has 0 bytes here, as has one whose tag names no shape.
  private final char[] shortKeyLengths = new char[LONG_TAG + 1];
  private final char[] shortLengths = new char[LONG_TAG + 1];

  private final Map<Integer, Shapes> firsts = new ConcurrentHashMap<>();
  private volatile Kernels.@Nullable Packing packing;

  /** A ByteBuffer hashes a byte at a time, and each small piece has a table. */
  @SuppressWarnings("ArrayRecordComponent") // It compares their contents.
  private record Encoded(byte[] bytes, int start, int end) {
    @Override
    public int hashCode() {
      return Bytes.checksum(bytes, start, end - start);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Encoded it
          && Arrays.equals(bytes, start, end, it.bytes, it.start, it.end);
    }
  }

  Shapes(Shape... shapes) {
    this.shapes = shapes;
    ByteWriter out = new ByteWriter(64);
    out.writeCount(shapes.length);
    int longest = 0;
    for (Shape shape : shapes) {
      shape.write(out);
      longest = Math.max(longest, shape.length);
    }
    this.encoded = out.toArray();
    this.firstOfLength = new byte[longest + 1];
    this.nextOfSameLength = new byte[shapes.length];
    for (int tag = 0; tag < LONG_TAG; tag++) {
      if (tag < shapes.length) {
        shortLengths[tag] = (char) shapes[tag].length;
        shortKeyLengths[tag] = (char) (1 + shapes[tag].packedLength);
      } else if (tag >= FIRST_PLAIN_TAG) {
        shortLengths[tag] = (char) (tag - FIRST_PLAIN_TAG);
        shortKeyLengths[tag] = (char) (1 + shortLengths[tag]);
      }
    }
    Arrays.fill(firstOfLength, (byte) NO_SHAPE);
    for (int tag = shapes.length - 1; tag >= 0; tag--) {
      nextOfSameLength[tag] = firstOfLength[shapes[tag].length];
      firstOfLength[shapes[tag].length] = (byte) tag;
    }
  }

  /** Learns from some of the strings. A poor guess costs space, never a value. */
  public static Shapes learn(Strings strings, int samples) {
    return new Shapes(ShapeLearner.learn(strings, samples));
  }

  static Shapes parse(byte[] bytes, int start, int end) {
    Shapes known = PARSED.get(new Encoded(bytes, start, end));
    if (known != null) {
      return known;
    }
    ByteReader in = new ByteReader(bytes, start, end);
    Shape[] shapes = new Shape[in.readCount(ShapeLearner.MAX_SHAPES)];
    Arrays.setAll(shapes, tag -> Shape.read(in));
    if (in.remaining() != 0) {
      throw PermacodeException.damaged("A table of shapes is malformed.");
    }
    if (PARSED.size() >= MAX_PARSED) {
      PARSED.clear();
    }
    Shapes parsed = new Shapes(shapes);
    PARSED.put(new Encoded(parsed.encoded, 0, parsed.encoded.length), parsed);
    return parsed;
  }

  /** The table of its first so many shapes. */
  Shapes first(int count) {
    return count == shapes.length
        ? this
        : firsts.computeIfAbsent(count, kept -> new Shapes(Arrays.copyOf(shapes, kept)));
  }

  public List<Kernels.Routes> routes() {
    return Stream.of(shapes).map(Shape::routes).toList();
  }

  /** The kernel for so many strings, if there is one. */
  Kernels.@Nullable Packing packingFor(int strings) {
    Kernels kernels = KernelSwitch.forStrings(strings);
    if (kernels == null) {
      return null;
    }
    if (packing == null) {
      // Most tables that are learnt from a batch are ones that have been seen before.
      Shapes shared = parse(encoded, 0, encoded.length);
      shared.packing = shared.packing != null ? shared.packing : kernels.packing(routes());
      packing = shared.packing;
    }
    return packing;
  }

  /** Adds the key of a string that has no shape to a list. */
  public static void addPlainKey(Strings strings, int index, Strings keys) {
    int length = strings.length(index);
    int at = keys.extend(headerLength(plainTag(length)) + length);
    writePlainKey(strings, index, keys.bytes(), at);
  }

  static void writePlainKey(Strings strings, int index, byte[] target, int at) {
    int length = strings.length(index);
    int tag = plainTag(length);
    target[at] = (byte) tag;
    if (tag == LONG_TAG) {
      target[at + 1] = (byte) length;
      target[at + 2] = (byte) (length >>> 8);
    }
    Bytes.copy(strings.bytes(), strings.start(index), target, at + headerLength(tag), length);
  }

  int firstOfLength(int length) {
    return length < firstOfLength.length ? firstOfLength[length] : NO_SHAPE;
  }

  int nextOfSameLength(int tag) {
    return nextOfSameLength[tag];
  }

  int keyLength(byte[] keys, int at) {
    int tag = keys[at] & 0xFF;
    int known = shortKeyLengths[tag];
    return known > 0 ? known : headerLength(tag) + plainLength(keys, at);
  }

  /** Adds so many keys that lie end to end to a list, and returns their plain bytes. */
  long addKeys(byte[] source, int start, int count, Strings keys) {
    keys.reserve(count, 0);
    int[] ends = keys.offsets();
    int first = keys.count();
    int shift = ends[first] - start;
    int at = start;
    long plain = 0;
    for (int i = first + 1; i <= first + count; i++) {
      plain += plainLength(source, at);
      at += keyLength(source, at);
      ends[i] = at + shift;
    }
    Objects.checkFromToIndex(start, at, source.length);
    keys.reserve(0, at - start);
    Bytes.copy(source, start, keys.bytes(), ends[first], at - start);
    keys.countAdded(count);
    return plain;
  }

  /** For any tag but that of a long string. */
  int shortKeyLength(int tag) {
    return shortKeyLengths[tag];
  }

  int plainLength(byte[] keys, int at) {
    int tag = keys[at] & 0xFF;
    if (shortKeyLengths[tag] > 0) {
      return shortLengths[tag];
    } else if (tag != LONG_TAG) {
      throw new IndexOutOfBoundsException(tag);
    }
    return (Bytes.getInt(keys, at) >>> 8) & 0xFFFF;
  }

  public static int plainTag(int length) {
    return Math.min(FIRST_PLAIN_TAG + length, LONG_TAG);
  }

  public static int headerLength(int tag) {
    return tag == LONG_TAG ? 3 : 1;
  }

  /** Adds the string of one key to a list. */
  void unpack(byte[] keys, int at, Strings into) {
    int tag = keys[at] & 0xFF;
    if (tag < FIRST_PLAIN_TAG) {
      int start = into.extend(shapes[tag].length);
      shapes[tag].unpack(keys, at + 1, into.bytes(), start);
    } else {
      into.add(keys, at + headerLength(tag), plainLength(keys, at));
    }
  }
}
