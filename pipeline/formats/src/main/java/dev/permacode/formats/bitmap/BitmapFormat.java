package dev.permacode.formats.bitmap;

import static dev.permacode.formats.bitmap.Buckets.require;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.permacode.core.DictionaryTag;
import dev.permacode.formats.Source;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** How a bitmap is laid out in a file. The end of the file's name says which. */
public enum BitmapFormat {
  /** Portable 64-bit Roaring: the count of buckets in eight bytes, then the buckets. */
  ROARING,
  /** Doris's BITMAP: a type byte, then nothing, one member, one bucket or several. */
  DORIS,
  /** StarRocks's BITMAP, which is the same as Doris's in the types that are written here. */
  STARROCKS,
  /** ClickHouse's state of groupBitmap over UInt64: a short list, or the portable form. */
  CLICKHOUSE;

  private static final byte DORIS_EMPTY = 0;
  private static final byte DORIS_SINGLE_32 = 1;
  private static final byte DORIS_BITMAP_32 = 2;
  private static final byte DORIS_SINGLE_64 = 3;
  private static final byte DORIS_BITMAP_64 = 4;

  /** Doris's small sets have a count of one byte. StarRocks's, and Doris's later ones, of four. */
  private static final byte DORIS_SET = 5;

  private static final byte DORIS_WIDE_SET = 10;

  private static final byte CLICKHOUSE_LIST = 0;
  private static final byte CLICKHOUSE_BITMAP = 1;
  private static final int CLICKHOUSE_MOST_IN_LIST = 32;

  private static final int MOST_HEADER_BYTES = 16;

  public String ending() {
    return "." + name().toLowerCase(Locale.ROOT);
  }

  /** The format whose ending the name has, if any. */
  public static @Nullable BitmapFormat of(String fileName) {
    String name = fileName.toLowerCase(Locale.ROOT);
    return Arrays.stream(values()).filter(f -> name.endsWith(f.ending())).findAny().orElse(null);
  }

  /** The name without a bitmap's ending. */
  public static String stem(String fileName) {
    return of(fileName) == null ? fileName : fileName.substring(0, fileName.lastIndexOf('.'));
  }

  public byte[] write(Bitmap members) {
    Bitmap bitmap = members.withoutRuns();
    return bytesOf(
        switch (this) {
          case ROARING -> writePortable(bitmap);
          case DORIS, STARROCKS -> writeDoris(bitmap);
          case CLICKHOUSE -> writeClickHouse(bitmap);
        });
  }

  /** A table's cell: portable Roaring, and then the {@link DictionaryTag}. */
  public static byte[] writeCell(Bitmap members, long dictionary) {
    return bytesOf(DictionaryTag.put(writePortable(members.withoutRuns()), dictionary));
  }

  private static byte[] bytesOf(ByteBuffer out) {
    byte[] bytes = new byte[out.position()];
    out.get(0, bytes);
    return bytes;
  }

  private static ByteBuffer writePortable(Bitmap bitmap) {
    return Buckets.write(bitmap, room(Buckets.bytes(bitmap)).putLong(Buckets.count(bitmap)));
  }

  private static ByteBuffer writeDoris(Bitmap bitmap) {
    long count = bitmap.count();
    if (count == 0) {
      return room(0).put(DORIS_EMPTY);
    }
    boolean narrow = bitmap.last() >>> Integer.SIZE == 0;
    if (count == 1) {
      return narrow
          ? room(0).put(DORIS_SINGLE_32).putInt((int) bitmap.last())
          : room(0).put(DORIS_SINGLE_64).putLong(bitmap.last());
    }
    ByteBuffer out = room(Buckets.bytes(bitmap));
    return narrow
        ? Buckets.writeLows(bitmap, out.put(DORIS_BITMAP_32))
        : Buckets.write(bitmap, putVarint(out.put(DORIS_BITMAP_64), Buckets.count(bitmap)));
  }

  private static ByteBuffer writeClickHouse(Bitmap bitmap) {
    long count = bitmap.count();
    if (count <= CLICKHOUSE_MOST_IN_LIST) {
      ByteBuffer out = putVarint(room((int) count * Long.BYTES).put(CLICKHOUSE_LIST), (int) count);
      bitmap.members().forEach(out::putLong);
      return out;
    }
    ByteBuffer portable = writePortable(bitmap).flip();
    return putVarint(room(portable.limit()).put(CLICKHOUSE_BITMAP), portable.limit()).put(portable);
  }

  private static ByteBuffer room(int bodyBytes) {
    return ByteBuffer.allocate(MOST_HEADER_BYTES + bodyBytes + DictionaryTag.BYTES)
        .order(LITTLE_ENDIAN);
  }

  private static ByteBuffer putVarint(ByteBuffer out, int value) {
    return value < 0x80
        ? out.put((byte) value)
        : putVarint(out.put((byte) (value | 0x80)), value >> 7);
  }

  /** Reads and checks a whole file. One whose name has no known ending is Roaring. */
  public static Bitmap read(Source source) {
    return read(source, Integer.MAX_VALUE, _ -> {});
  }

  /** The same, in pieces that share no member. Damage may be found after some have been taken. */
  public static void readInPieces(Source source, Consumer<Bitmap> taker) {
    taker.accept(read(source, Pieces.USUAL_LENGTH, taker));
  }

  /** How many members the file has, in little memory. */
  public static long count(Source source) {
    LongAdder members = new LongAdder();
    readInPieces(source, piece -> members.add(piece.count()));
    return members.sum();
  }

  /** Gives the last piece. */
  private static Bitmap read(Source source, int pieceLength, Consumer<Bitmap> taker) {
    BitmapFormat named = of(source.name());
    BitmapFormat format = named == null ? ROARING : named;
    if (source.sizeBytes() > Bitmap.MOST_BYTES) {
      throw source.invalid("it has over 2 GB, which is more than a bitmap may have.");
    }
    for (Layout layout : format.layouts(source)) {
      try (InputStream file = Channels.newInputStream(source.open())) {
        Bitmap last = layout.readAll(new FileBytes(file, source.sizeBytes()), pieceLength, taker);
        source.checkUnchanged();
        return last;
      } catch (UncheckedIOException e) {
        throw source.unreadable(Objects.requireNonNull(e.getCause()));
      } catch (IOException | BufferUnderflowException | IllegalArgumentException notThisOne) {
        // Each has its magic numbers at other places, so at most one fits a file.
        source.checkUnchanged();
      }
    }
    throw source.invalid(
        "it is damaged, or is not a bitmap in the %s format."
                .formatted(format.ending().substring(1))
            + " 'permacode bitmap' makes bitmaps from a column of codes.");
  }

  /** Reads and checks a table's cell, as a file of Roaring. Gives null if it is no bitmap. */
  public static @Nullable Bitmap readCell(ByteBuffer cell, Source table) {
    for (Layout layout : ROARING.layouts(table)) {
      try {
        return layout.readAll(new FileBytes(cell), Integer.MAX_VALUE, _ -> {});
      } catch (IOException | BufferUnderflowException | IllegalArgumentException notThisOne) {
        // A cell's length is stored, so unlike a file this one was not cut short.
        if (JavaTree.isEmpty(cell)) {
          return Bitmap.of();
        }
      }
    }
    return null;
  }

  private interface Layout {
    default Bitmap readAll(FileBytes in, int pieceLength, Consumer<Bitmap> taker)
        throws IOException {
      Pieces pieces = new Pieces(pieceLength, taker);
      pieces.open().reserve(0, (int) Math.min(pieceLength, in.remaining() / Character.BYTES));
      Bitmap last = read(in, pieces);
      if (in.remaining() > 0) {
        require(in.remaining() == DictionaryTag.BYTES);
        last.dictionary = DictionaryTag.atEndOf(in.take(DictionaryTag.BYTES));
        require(last.dictionary != DictionaryTag.NONE);
      }
      return last;
    }

    Bitmap read(FileBytes in, Pieces into) throws IOException;
  }

  /** The one that is written, and then others that files with this ending have. */
  private List<Layout> layouts(Source source) {
    return switch (this) {
      case ROARING ->
          List.of(
              BitmapFormat::readPortable,
              Buckets::readLows,
              Buckets::readOldJava,
              (in, into) -> readPortable(JavaTree.toPortable(in, source), into));
      case DORIS, STARROCKS -> List.of(BitmapFormat::readDoris);
      case CLICKHOUSE -> List.of(BitmapFormat::readClickHouse);
    };
  }

  private static Bitmap readPortable(FileBytes in, Pieces into) throws IOException {
    return Buckets.read(in, in.getLong(), into);
  }

  private static Bitmap readDoris(FileBytes in, Pieces into) throws IOException {
    return switch (in.get()) {
      case DORIS_EMPTY -> Bitmap.of();
      case DORIS_SINGLE_32 -> Bitmap.of(Integer.toUnsignedLong(in.getInt()));
      case DORIS_SINGLE_64 -> Bitmap.of(in.getLong());
      case DORIS_BITMAP_32 -> Buckets.readLows(in, into);
      case DORIS_BITMAP_64 -> Buckets.read(in, getVarint(in), into);
      case DORIS_SET -> readList(in, Byte.toUnsignedLong(in.get()));
      case DORIS_WIDE_SET -> readList(in, Integer.toUnsignedLong(in.getInt()));
      default -> throw new IOException("The type is unknown.");
    };
  }

  private static Bitmap readClickHouse(FileBytes in, Pieces into) throws IOException {
    byte type = in.get();
    long size = getVarint(in);
    if (type == CLICKHOUSE_BITMAP) {
      require(size == in.remaining());
      return readPortable(in, into);
    }
    require(type == CLICKHOUSE_LIST && size <= CLICKHOUSE_MOST_IN_LIST);
    return readList(in, size);
  }

  private static Bitmap readList(FileBytes in, long size) throws IOException {
    require(size <= in.remaining() / Long.BYTES);
    long[] members = LongStream.range(0, size).map(_ -> in.getLong()).toArray();
    require(LongStream.of(members).allMatch(member -> member >= 0));
    return Bitmap.of(members);
  }

  private static long getVarint(FileBytes in) throws IOException {
    long value = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += 7) {
      byte next = in.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new IOException("A number is too long.");
  }
}
