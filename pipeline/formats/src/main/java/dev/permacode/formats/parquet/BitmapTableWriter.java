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
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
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

  private static final String MADE_FROM_KEY = "permacode.made-from";
  private static final int PAGE_BYTES = 512 << 10;

  /** {@code names} goes by the position of a column. */
  public record Row(IntFunction<byte @Nullable []> names, Supplier<byte[]> bitmap) {}

  /** The rows are one row group. */
  public void write(List<Row> rows, Destination to) throws IOException {
    TableWriter table = new TableWriter(to.out(), to.fieldIds());
    for (int i = 0; i < groupColumns.size(); i++) {
      int position = i;
      TableFields.Kind kind =
          to.fields().isEmpty() ? TableFields.Kind.TEXT : to.fields().get(i).kind();
      writeChunk(
          table.addColumn(groupColumns.get(i), kind), rows, kind, row -> row.names.apply(position));
    }
    writeChunk(
        table.addColumn(COLUMN, TableFields.Kind.BINARY),
        rows,
        TableFields.Kind.BINARY,
        row -> row.bitmap.get());
    if (!rows.isEmpty()) {
      table.endRowGroup(rows.size(), null);
    }
    table.note(MADE_FROM_KEY, madeFrom);
    Map<String, String> all = new TreeMap<>(marks);
    all.putAll(to.marksOf(List.of(COLUMN)));
    table.finish(all);
  }

  private static void writeChunk(
      TableWriter.Column column,
      List<Row> rows,
      TableFields.Kind kind,
      Function<Row, byte @Nullable []> cellOf)
      throws IOException {
    for (Iterator<Row> left = rows.iterator(); left.hasNext(); ) {
      List<byte @Nullable []> cells = new ArrayList<>();
      int bytes = 0;
      while (left.hasNext() && bytes < PAGE_BYTES && cells.size() < Page.MOST_ROWS) {
        byte[] cell = cellOf.apply(left.next());
        cells.add(cell);
        bytes += cell == null ? 0 : storedBytes(cell, kind);
      }
      column.write(pageOf(cells, bytes, kind));
    }
    if (!rows.isEmpty()) {
      column.endChunk();
    }
  }

  private static Page pageOf(List<byte @Nullable []> cells, int bytes, TableFields.Kind kind) {
    byte[] page = new byte[NullFlags.MOST_BYTES + bytes];
    ByteBuffer values =
        ByteBuffer.wrap(page, NullFlags.MOST_BYTES, bytes).order(ByteOrder.LITTLE_ENDIAN);
    NullFlags flags = new NullFlags();
    boolean text = true;
    for (int row = 0; row < cells.size(); row++) {
      byte[] cell = cells.get(row);
      if (cell == null) {
        flags.setNull(row);
      } else {
        text = text && Utf8.isValid(cell, 0, cell.length);
        put(cell, kind, values);
      }
    }
    int start = flags.prependTo(page, cells.size());
    try (Buffer room = new Buffer()) {
      Slice stored = ValueEncoder.compress(page, start, page.length - start, room);
      return Page.of(
              stored, page.length - start, Page.Summary.ofValues(cells.size(), flags.nulls(), text))
          .detached();
    }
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
