package dev.permacode.formats.parquet;

import dev.permacode.core.strings.Strides;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Steps through a page's values, nulls aside. The current one is {@link #number} in a column of
 * integers, and otherwise a range of {@link #bytes}, which usually is the page itself.
 */
abstract sealed class Values {
  long number;
  byte[] bytes;
  int start;
  int length;

  private Values(byte[] bytes) {
    this.bytes = bytes;
  }

  abstract void advance();

  /** Steps through several integers at once. */
  void readNumbers(long[] into, int from, int to) {
    for (int i = from; i < to; i++) {
      advance();
      into[i] = number;
    }
  }

  /** Adds up to that many of the next values to a batch, until it is full. */
  void addTo(Strings batch, ValueText text, int count) {
    for (int i = 0; i < count && batch.totalBytes() < Batches.BYTES; i++) {
      advance();
      text.add(this, batch);
    }
  }

  static Values of(
      SchemaElement column, Encoding encoding, Slice data, @Nullable Dictionary dictionary) {
    boolean integers = isInteger(column);
    return switch (encoding) {
      case PLAIN -> plain(column, data);
      case PLAIN_DICTIONARY, RLE_DICTIONARY -> {
        if (dictionary == null) {
          throw BadData.damaged("a page refers to a dictionary that is not there");
        }
        yield new FromDictionary(data, dictionary);
      }
      case DELTA_BINARY_PACKED -> {
        checkFits(column.type == Type.INT32 || column.type == Type.INT64, column, encoding);
        yield new DeltaIntegers(data, column.type == Type.INT32);
      }
      case DELTA_LENGTH_BYTE_ARRAY -> {
        checkFits(column.type == Type.BYTE_ARRAY, column, encoding);
        yield new DeltaLengths(data);
      }
      case DELTA_BYTE_ARRAY -> {
        checkFits(!integers, column, encoding);
        yield new SharedPrefixes(data, width(column));
      }
      case BYTE_STREAM_SPLIT -> {
        checkFits(width(column) > 0, column, encoding);
        yield plain(column, joinStreams(data, width(column)));
      }
      case RLE -> {
        checkFits(column.type == Type.BOOLEAN, column, encoding);
        yield new Booleans(data.bytes(), new HybridDecoder(data.takeSlice(data.takeInt()), 1));
      }
      default -> throw misfit(column, encoding);
    };
  }

  private static void checkFits(boolean fits, SchemaElement column, Encoding encoding) {
    if (!fits) {
      throw misfit(column, encoding);
    }
  }

  private static BadData misfit(SchemaElement column, Encoding encoding) {
    return BadData.damaged("a page of " + column.type + " is encoded as " + encoding);
  }

  /** A floating-point number is read as the integer that has its bits. */
  private static boolean isInteger(SchemaElement column) {
    return column.type != Type.BYTE_ARRAY
        && column.type != Type.FIXED_LEN_BYTE_ARRAY
        && column.type != Type.INT96;
  }

  /** The bytes of each value, or 0 if they vary. */
  private static int width(SchemaElement column) {
    return switch (column.type) {
      case INT32, FLOAT -> Integer.BYTES;
      case INT64, DOUBLE -> Long.BYTES;
      case INT96 -> Long.BYTES + Integer.BYTES;
      case FIXED_LEN_BYTE_ARRAY -> column.type_length;
      default -> 0;
    };
  }

  private static Values plain(SchemaElement column, Slice data) {
    if (column.type == Type.BOOLEAN) {
      return new Booleans(data.bytes(), HybridDecoder.ofBits(data));
    }
    return isInteger(column)
        ? new PlainIntegers(data, width(column) == Integer.BYTES)
        : new PlainBytes(data, width(column));
  }

  /** BYTE_STREAM_SPLIT has every value's first byte, then every second byte, and so on. */
  private static Slice joinStreams(Slice data, int width) {
    int total = data.remaining();
    if (total % width != 0) {
      throw BadData.damaged("a page's byte streams differ in length");
    }
    byte[] joined = new byte[total + Buffer.SLACK];
    int from = data.take(total);
    for (int stream = 0; stream < Math.min(width, total); stream++) {
      for (int to = stream; to < total; to += width) {
        joined[to] = data.bytes()[from++];
      }
    }
    return new Slice(joined, 0, total);
  }

  /** A chunk's dictionary page. An entry is a number, or a start and a length in the bytes. */
  record Dictionary(byte[] bytes, long[] entries, int longest) {
    static Dictionary read(SchemaElement column, Slice page, int count) {
      int leastBytesEach = width(column) == 0 ? Integer.BYTES : width(column);
      if (count < 0 || count > page.remaining() / leastBytesEach) {
        throw BadData.damaged("a dictionary has more values than fit in it");
      }
      Values values = plain(column, page);
      boolean integers = isInteger(column);
      long[] entries = new long[count];
      Strides.over(count, (from, to) -> note(values, integers, entries, from, to));
      int longest = 0;
      for (long entry : entries) {
        longest = Math.max(longest, (int) entry);
      }
      return new Dictionary(page.bytes(), entries, longest);
    }

    private static void note(Values values, boolean integers, long[] entries, int from, int to) {
      for (int i = from; i < to; i++) {
        values.advance();
        entries[i] = integers ? values.number : (long) values.start << Integer.SIZE | values.length;
      }
    }
  }

  static final class FromDictionary extends Values {
    private final HybridDecoder positions;
    private final long[] entries;
    private final int longest;
    private int[] chosen = {};

    FromDictionary(Slice data, Dictionary dictionary) {
      super(dictionary.bytes());
      positions = new HybridDecoder(data, data.takeByte());
      entries = dictionary.entries();
      longest = dictionary.longest();
    }

    @Override
    void advance() {
      moveTo(positions.next());
    }

    /** Short strings have a loop of their own. */
    @Override
    void addTo(Strings batch, ValueText text, int count) {
      if (text.type() != ValueType.BYTES
          || (long) count * longest > Batches.BYTES
          || longest > Strings.MAX_VALUE_BYTES) {
        super.addTo(batch, text, count);
        return;
      }
      chosen = chosen.length < count ? new int[count] : chosen;
      positions.read(chosen, 0, count);
      batch.reserve(count, count * longest);
      byte[] target = batch.bytes();
      int[] ends = batch.offsets();
      int first = batch.count();
      int added = 0;
      for (int end = ends[first];
          added < count && Integer.compareUnsigned(chosen[added], entries.length) < 0;
          added++) {
        long entry = entries[chosen[added]];
        System.arraycopy(bytes, (int) (entry >>> Integer.SIZE), target, end, (int) entry);
        end += (int) entry;
        ends[first + added + 1] = end;
      }
      batch.countAdded(added);
      if (added < count) {
        moveTo(chosen[added]);
      }
    }

    /** Gives the next values' positions in the dictionary, unchecked, and passes over them. */
    void readPositions(int[] into, int from, int to) {
      positions.read(into, from, to);
    }

    /** Makes an entry of the dictionary the current value. */
    void moveTo(int position) {
      if (position < 0 || position >= entries.length) {
        throw BadData.damaged("a page points past the end of its dictionary");
      }
      number = entries[position];
      start = (int) (number >>> Integer.SIZE);
      length = (int) number;
    }
  }

  private static final class PlainIntegers extends Values {
    private final Slice data;
    private final boolean narrow;

    PlainIntegers(Slice data, boolean narrow) {
      super(data.bytes());
      this.data = data;
      this.narrow = narrow;
    }

    @Override
    void advance() {
      number = narrow ? data.takeInt() : data.takeLong();
    }

    @Override
    void readNumbers(long[] into, int from, int to) {
      if (narrow) {
        super.readNumbers(into, from, to);
      } else {
        int size = (to - from) * Long.BYTES;
        ByteBuffer.wrap(data.bytes(), data.take(size), size)
            .order(ByteOrder.LITTLE_ENDIAN)
            .asLongBuffer()
            .get(into, from, to - from);
      }
    }
  }

  private static final class Booleans extends Values {
    private final HybridDecoder bits;

    Booleans(byte[] bytes, HybridDecoder bits) {
      super(bytes);
      this.bits = bits;
    }

    @Override
    void advance() {
      number = bits.next();
    }
  }

  private static final class DeltaIntegers extends Values {
    private final DeltaDecoder numbers;
    private final boolean narrow;

    DeltaIntegers(Slice data, boolean narrow) {
      super(data.bytes());
      numbers = new DeltaDecoder(data);
      this.narrow = narrow;
    }

    @Override
    void advance() {
      number = narrow ? (int) numbers.next() : numbers.next();
    }
  }

  private static final class PlainBytes extends Values {
    private final Slice data;
    private final int width;

    PlainBytes(Slice data, int width) {
      super(data.bytes());
      this.data = data;
      this.width = width;
    }

    @Override
    void advance() {
      length = width == 0 ? data.takeInt() : width;
      start = data.take(length);
    }

    /** The usual case has a loop of its own. What that stops at goes the long way. */
    @Override
    void addTo(Strings batch, ValueText text, int count) {
      int before = batch.count();
      if (text.type() == ValueType.BYTES && width == 0) {
        int from = data.position();
        int most = Math.min(data.remaining(), Batches.BYTES);
        data.take(batch.addPrefixed(bytes, from, from + most, count) - from);
      }
      if (batch.count() == before) {
        super.addTo(batch, text, count);
      }
    }
  }

  private static final class DeltaLengths extends Values {
    private final DeltaDecoder lengths;
    private final Slice data;

    DeltaLengths(Slice data) {
      super(data.bytes());
      lengths = DeltaDecoder.take(data);
      this.data = data;
    }

    @Override
    void advance() {
      length = (int) lengths.next();
      start = data.take(length);
    }
  }

  /** DELTA_BYTE_ARRAY: each value is a prefix of the one before, and a suffix of its own. */
  private static final class SharedPrefixes extends Values {
    private final DeltaDecoder prefixLengths;
    private final Values suffixes;
    private final int width;

    SharedPrefixes(Slice data, int width) {
      super(new byte[2 * Buffer.SLACK]);
      prefixLengths = DeltaDecoder.take(data);
      suffixes = new DeltaLengths(data);
      this.width = width;
    }

    @Override
    void advance() {
      int prefix = (int) prefixLengths.next();
      suffixes.advance();
      if (prefix < 0 || prefix > length || (width != 0 && prefix + suffixes.length != width)) {
        throw BadData.damaged("a value shares an impossible prefix with the one before");
      }
      length = prefix + suffixes.length;
      if (length > bytes.length - Buffer.SLACK) {
        bytes = Arrays.copyOf(bytes, length + length / 2 + Buffer.SLACK);
      }
      System.arraycopy(suffixes.bytes, suffixes.start, bytes, prefix, suffixes.length);
    }
  }
}
