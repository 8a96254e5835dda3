package dev.permacode.formats.parquet;

import dev.permacode.formats.Destination;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.Utf8;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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
    TableWriter table = new TableWriter(to.out());
    for (int i = 0; i < groupColumns.size(); i++) {
      int position = i;
      writeChunk(
          table.addColumn(groupColumns.get(i), NewColumn.VALUE),
          rows,
          row -> row.names.apply(position));
    }
    TableWriter.Column bitmaps = table.addColumn(COLUMN, NewColumn.VALUE);
    bitmaps.becomeBinary();
    writeChunk(bitmaps, rows, row -> row.bitmap.get());
    if (!rows.isEmpty()) {
      table.endRowGroup(rows.size(), null);
    }
    table.note(MADE_FROM_KEY, madeFrom);
    Map<String, String> all = new TreeMap<>(marks);
    all.putAll(to.marksOf(List.of(COLUMN)));
    table.finish(all);
  }

  private static void writeChunk(
      TableWriter.Column column, List<Row> rows, Function<Row, byte @Nullable []> cellOf)
      throws IOException {
    for (Iterator<Row> left = rows.iterator(); left.hasNext(); ) {
      List<byte @Nullable []> cells = new ArrayList<>();
      int bytes = 0;
      while (left.hasNext() && bytes < PAGE_BYTES && cells.size() < Page.MOST_ROWS) {
        byte[] cell = cellOf.apply(left.next());
        cells.add(cell);
        bytes += cell == null ? 0 : Integer.BYTES + cell.length;
      }
      column.write(pageOf(cells, bytes));
    }
    if (!rows.isEmpty()) {
      column.endChunk();
    }
  }

  private static Page pageOf(List<byte @Nullable []> cells, int bytes) {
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
        values.putInt(cell.length).put(cell);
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
}
