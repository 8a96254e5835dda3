package dev.permacode.formats.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.formats.Destination;
import dev.permacode.formats.TableFields;
import dev.permacode.formats.Utf8;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.parquet.format.Encoding;
import org.jspecify.annotations.Nullable;

/**
 * Writes files that have some columns of groups' names, and one of bitmaps.
 *
 * @param marks of those columns of names that hold codes
 * @param madeFrom tells of the outputs that the table sums up
 */
public record BitmapTableWriter(
    List<String> groupColumns, Map<String, String> marks, String madeFrom) {
  public static final String COLUMN = "bitmap";

  static final String MADE_FROM_KEY = "permacode.made-from";
  static final String PART_KEY = "permacode.table-part";

  /** A reader passes over the row groups that it has no use for, so they are small. */
  private static final int ROW_GROUP_BYTES = 512 << 10;

  /** Longer names would swell the footer. */
  private static final int MOST_BYTES_OF_A_BOUND = 256;

  /** {@code names} goes by the position of a column. */
  public record Row(
      IntFunction<byte @Nullable []> names, Supplier<byte[]> bitmap, int bitmapBytes) {}

  /** Writes one of a table's files, which go by their positions. */
  public void write(List<List<Row>> files, int file, Destination to) throws IOException {
    List<Row> rows = files.get(file);
    TableWriter table = new TableWriter(to.out(), to.fieldIds());
    // An Iceberg table has its own names for the columns, such as geo_country for geo.country.
    List<TableFields.NewField> fields =
        IntStream.range(0, groupColumns.size())
            .mapToObj(
                i ->
                    to.fields().isEmpty()
                        ? new TableFields.NewField(groupColumns.get(i), 0, TableFields.Kind.TEXT)
                        : to.fields().get(i))
            .toList();
    List<TableWriter.Column> names =
        fields.stream().map(field -> table.addColumn(field.name(), field.kind())).toList();
    TableWriter.Column bitmaps = table.addColumn(COLUMN, TableFields.Kind.BINARY);
    for (int from = 0, end; from < rows.size(); from = end) {
      end = endOfRowGroup(rows, from);
      List<Row> some = rows.subList(from, end);
      for (int i = 0; i < names.size(); i++) {
        int position = i;
        writeNames(
            names.get(i),
            some.stream().<byte @Nullable []>map(row -> row.names.apply(position)).toList(),
            fields.get(i).kind());
      }
      writeBitmaps(bitmaps, some.stream().map(row -> row.bitmap.get()).toList());
      table.endRowGroup(some.size(), null);
    }
    table.note(MADE_FROM_KEY, madeFrom);
    if (files.size() > 1) {
      table.note(PART_KEY, file + "/" + files.size());
    }
    Map<String, String> all = new TreeMap<>(marks);
    all.putAll(to.marksOf(List.of(COLUMN)));
    table.finish(all);
  }

  /** Each of its columns is one page. */
  private int endOfRowGroup(List<Row> rows, int from) {
    int end = from;
    for (long bytes = 0;
        end < rows.size() && bytes < ROW_GROUP_BYTES && end - from < Page.MOST_ROWS;
        end++) {
      bytes += rows.get(end).bitmapBytes;
      for (int i = 0; i < groupColumns.size(); i++) {
        byte[] name = rows.get(end).names.apply(i);
        bytes += name == null ? 0 : name.length;
      }
    }
    return end;
  }

  private static void writeBitmaps(TableWriter.Column column, List<byte[]> cells)
      throws IOException {
    byte[] page = plain(cells, TableFields.Kind.BINARY);
    int start = new NullFlags().prependTo(page, cells.size());
    try (Buffer room = new Buffer()) {
      column.write(
          Page.of(
              ValueEncoder.compress(page, start, page.length - start, room),
              page.length - start,
              Page.Summary.ofValues(cells.size(), 0, false)));
    }
    column.endChunk();
  }

  /** Each name is stored once, in a dictionary page, so that a reader judges it once. */
  private static void writeNames(
      TableWriter.Column column, List<byte @Nullable []> cells, TableFields.Kind kind)
      throws IOException {
    Map<ByteBuffer, Integer> numbers = new HashMap<>();
    List<byte[]> entries = new ArrayList<>();
    NullFlags flags = new NullFlags();
    char[] positions = new char[cells.size()];
    int count = 0;
    for (int row = 0; row < cells.size(); row++) {
      byte[] cell = cells.get(row);
      if (cell == null) {
        flags.setNull(row);
      } else {
        int number = numbers.computeIfAbsent(ByteBuffer.wrap(cell), _ -> numbers.size());
        if (number == entries.size()) {
          entries.add(cell);
        }
        positions[count++] = (char) number;
      }
    }
    boolean isText = entries.stream().allMatch(it -> Utf8.isValid(it, 0, it.length));
    byte[] dictionary = plain(entries, kind);
    byte[] page = packed(positions, count);
    int start = flags.prependTo(page, cells.size());
    try (Buffer room = new Buffer()) {
      int length = dictionary.length - NullFlags.MOST_BYTES;
      column.writeDictionary(
          Page.ofDictionary(
              ValueEncoder.compress(dictionary, NullFlags.MOST_BYTES, length, room),
              length,
              entries.size()));
      column.write(
          Page.of(
              ValueEncoder.compress(page, start, page.length - start, room),
              page.length - start,
              Page.Summary.ofValues(cells.size(), flags.nulls(), isText),
              Encoding.RLE_DICTIONARY));
    }
    if (kind == TableFields.Kind.TEXT
        && !entries.isEmpty()
        && entries.stream().allMatch(it -> it.length <= MOST_BYTES_OF_A_BOUND)) {
      column.bound(
          Collections.min(entries, Arrays::compareUnsigned),
          Collections.max(entries, Arrays::compareUnsigned));
    }
    column.endChunk();
  }

  /** Like the next, it leaves room for the nulls' flags. */
  private static byte[] plain(List<byte[]> cells, TableFields.Kind kind) {
    ByteBuffer page = newPage(cells.stream().mapToInt(cell -> storedBytes(cell, kind)).sum());
    cells.forEach(cell -> put(cell, kind, page));
    return arrayOf(page);
  }

  /**
   * One packed run of 16 bits a position, whose repeats the page's compression takes out. Its
   * length counts eights, and is a varint of two bytes.
   */
  private static byte[] packed(char[] positions, int count) {
    int eights = Math.max(1, Math.ceilDiv(count, Byte.SIZE));
    int header = 2 * eights + 1;
    ByteBuffer page = newPage(3 + eights * Character.SIZE);
    page.put((byte) Character.SIZE).put((byte) (header | 0x80)).put((byte) (header >>> 7));
    page.asCharBuffer().put(positions, 0, count);
    return arrayOf(page);
  }

  private static ByteBuffer newPage(int bytes) {
    return ByteBuffer.allocate(NullFlags.MOST_BYTES + bytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .position(NullFlags.MOST_BYTES);
  }

  @SuppressWarnings("ByteBufferBackingArray") // It was allocated here.
  private static byte[] arrayOf(ByteBuffer page) {
    return page.array();
  }

  private static int storedBytes(byte[] name, TableFields.Kind kind) {
    return switch (kind) {
      case TEXT, BINARY -> Integer.BYTES + name.length;
      case DATE -> Integer.BYTES;
      case LONG, TIMESTAMP, INSTANT -> Long.BYTES;
    };
  }

  /** A group's name is always text, which a typed column turns back into what it was read from. */
  private static void put(byte[] name, TableFields.Kind kind, ByteBuffer values) {
    switch (kind) {
      case TEXT, BINARY -> values.putInt(name.length).put(name);
      case LONG -> values.putLong(Long.parseLong(new String(name, UTF_8)));
      case DATE -> values.putInt(Math.toIntExact(timeOf(name).toLocalDate().toEpochDay()));
      case TIMESTAMP, INSTANT ->
          values.putLong(
              ChronoUnit.MICROS.between(Instant.EPOCH, timeOf(name).toInstant(ZoneOffset.UTC)));
    }
  }

  private static LocalDateTime timeOf(byte[] name) {
    String text = new String(name, UTF_8);
    return text.contains(" ")
        ? LocalDateTime.parse(text.replace(' ', 'T'))
        : LocalDate.parse(text).atStartOfDay();
  }
}
