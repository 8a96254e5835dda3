package dev.permacode.gateway.arrow;

import static java.lang.Math.multiplyExact;
import static java.lang.Math.toIntExact;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Integers;
import dev.permacode.core.values.Uuids;
import dev.permacode.gateway.arrow.ColumnType.Form;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.RecordBatch;

/**
 * The one column of a record batch, read where it lies in the message. Each buffer is a slice of
 * its own, so a wrong offset throws and can't give another buffer's bytes.
 */
final class Column {
  private static final int MOST_BYTES_IN_VIEW = 12;
  private static final long LOWEST_ADDRESS = 1 << 22;
  private static final long END_OF_ADDRESSES = 1L << 48;

  private final ColumnType type;
  private final int rows;
  private final boolean hasNulls;

  /** The nulls, an entry for each row, and then any that the entries point into. */
  private final ByteBuffer[] buffers;

  Column(ColumnType type, RecordBatch batch, ByteBuffer body) {
    if (batch.compression() != null) {
      throw PermacodeException.invalid("A batch is compressed. Send it without compression.");
    }
    this.type = type;
    this.rows = Objects.checkIndex(toIntExact(batch.length()), Integer.MAX_VALUE);
    if (batch.nodesLength() != 1 || batch.nodes(0).length() != rows) {
      throw new IllegalArgumentException("The batch and its column differ in length.");
    }
    this.hasNulls = batch.nodes(0).nullCount() != 0;
    this.buffers = new ByteBuffer[Objects.checkIndex(batch.buffersLength(), Short.MAX_VALUE)];
    for (int i = 0; i < buffers.length; i++) {
      int start = Math.addExact(body.position(), toIntExact(batch.buffers(i).offset()));
      buffers[i] =
          body.slice(start, toIntExact(batch.buffers(i).length())).order(ByteOrder.LITTLE_ENDIAN);
    }
  }

  int rows() {
    return rows;
  }

  boolean canHoldCodes() {
    return type.canHoldCodes();
  }

  boolean isNull(int row) {
    return type.form() == Form.NULLS
        || (hasNulls && (buffers[0].get(row >>> 3) >> (row & 7) & 1) == 0);
  }

  /** Whether it has values of 8 bytes, and each could be the address of an object in memory. */
  boolean looksLikePointers() {
    return type.equals(new ColumnType(Form.FIXED_BYTES, Long.BYTES))
        && IntStream.range(0, rows)
            .filter(row -> !isNull(row))
            .mapToLong(this::integer)
            .allMatch(at -> at % Long.BYTES == 0 && at >= LOWEST_ADDRESS && at < END_OF_ADDRESSES);
  }

  /** An unsigned number of 2^63 or more comes out negative. */
  long integer(int row) {
    int at = multiplyExact(row, type.width());
    long number =
        switch (type.width()) {
          case Byte.BYTES -> buffers[1].get(at);
          case Short.BYTES -> buffers[1].getShort(at);
          case Integer.BYTES -> buffers[1].getInt(at);
          case Long.BYTES -> buffers[1].getLong(at);
          default -> throw new IllegalArgumentException("No integer has that width.");
        };
    return type.form() == Form.UNSIGNED ? number & -1L >>> (Long.SIZE - 8 * type.width()) : number;
  }

  /**
   * Adds, with one copy, the strings that lie end to end from a row on, and returns how many. They
   * stop at a null, at a value that {@link #addValue} would refuse, and at either limit.
   */
  int addAdjacent(int first, int mostRows, int mostBytes, Strings into) {
    if (type.form() != Form.OFFSETS) {
      return 0;
    }
    int count = nextNull(first, first + Math.min(mostRows, rows - first)) - first;
    if (count == 0) {
      return 0;
    }
    into.reserve(count, 0);
    int[] ends = into.offsets();
    int firstEnd = into.count() + 1;
    copyOffsets(first + 1, ends, firstEnd, count);
    int start = toIntExact(integer(first));
    int limit = (int) Math.min(buffers[2].limit(), (long) start + mostBytes);
    int shift = into.totalBytes() - start;
    int end = start;
    int added = 0;
    for (; added < count; added++) {
      int next = ends[firstEnd + added];
      if (next < end || next > limit || next - end > Strings.MAX_VALUE_BYTES) {
        break;
      }
      ends[firstEnd + added] = next + shift;
      end = next;
    }
    into.reserve(0, end - start);
    buffers[2].get(start, into.bytes(), into.totalBytes(), end - start);
    into.countAdded(added);
    return added;
  }

  /** The first null in a range of rows, or else its end. */
  private int nextNull(int from, int to) {
    int row = hasNulls ? from : to;
    while (row < to && !isNull(row)) {
      row++;
    }
    return row;
  }

  /** One that is out of range stays so. */
  private void copyOffsets(int first, int[] into, int at, int count) {
    if (type.width() == Integer.BYTES) {
      buffers[1].asIntBuffer().get(first, into, at, count);
      return;
    }
    LongBuffer wide = buffers[1].asLongBuffer();
    for (int i = 0; i < count; i++) {
      into[at + i] = Math.clamp(wide.get(first + i), -1, Integer.MAX_VALUE);
    }
  }

  void addValue(int row, Strings into) {
    if (isNull(row)) {
      into.addNull();
      return;
    }
    switch (type.form()) {
      case OFFSETS -> {
        int start = toIntExact(integer(row));
        add(buffers[2], start, toIntExact(integer(row + 1) - start), into);
      }
      case VIEWS -> addViewed(multiplyExact(row, type.width()), into);
      case FIXED_BYTES -> add(buffers[1], multiplyExact(row, type.width()), type.width(), into);
      case UUID -> Uuids.add(entry(row), 0, into);
      case SIGNED -> Integers.addSigned(integer(row), into);
      case UNSIGNED -> Integers.addUnsigned(integer(row), into);
      case DECIMAL -> into.add(new BigInteger(reversed(entry(row))).toString());
      case NULLS -> throw new AssertionError();
    }
  }

  private void addViewed(int at, Strings into) {
    ByteBuffer views = buffers[1];
    int length = views.getInt(at);
    if (length <= MOST_BYTES_IN_VIEW) {
      add(views, at + 4, length, into);
    } else {
      int buffer = 2 + Objects.checkIndex(views.getInt(at + 8), buffers.length - 2);
      add(buffers[buffer], views.getInt(at + 12), length, into);
    }
  }

  private static void add(ByteBuffer from, int start, int length, Strings into) {
    Objects.checkFromIndexSize(start, length, from.limit());
    int at = into.append(length);
    from.get(start, into.bytes(), at, length);
  }

  private byte[] entry(int row) {
    byte[] entry = new byte[type.width()];
    buffers[1].get(multiplyExact(row, entry.length), entry);
    return entry;
  }

  private static byte[] reversed(byte[] bytes) {
    byte[] reversed = new byte[bytes.length];
    for (int i = 0; i < bytes.length; i++) {
      reversed[i] = bytes[bytes.length - 1 - i];
    }
    return reversed;
  }
}
