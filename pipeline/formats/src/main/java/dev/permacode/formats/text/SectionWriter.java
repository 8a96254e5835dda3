package dev.permacode.formats.text;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Cursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Makes one section's output, a chunk at a time, from the cells of the new columns. */
final class SectionWriter<T> implements Chunks {
  /** Writes one row of a batch as a cell. */
  interface CellWriter<T> {
    void write(T batch, int row, OutputStyle style, ChunkSink out);
  }

  private final TextSection section;
  private final OutputStyle style;
  private final List<Cursor<T>> columns = new ArrayList<>();
  private final IntFunction<Cursor<T>> opener;
  private final CellWriter<T> cellWriter;

  private @Nullable Rows rows;
  private long rowsWritten;
  private @Nullable Rows lagging;
  private long rowsLagged;

  SectionWriter(
      TextSection section,
      OutputStyle style,
      IntFunction<Cursor<T>> opener,
      CellWriter<T> cellWriter) {
    this.section = section;
    this.style = style;
    this.opener = opener;
    this.cellWriter = cellWriter;
  }

  @Override
  public boolean fill(ChunkSink out) {
    while (columns.size() < style.openings().size()) {
      columns.add(opener.apply(columns.size()));
    }
    if (rows == null && style.copiesRows()) {
      rows = section.openToCopy(style.dropped());
    }
    boolean startsFile = rowsWritten == 0 && section.isFirst() && style.header().length == 0;
    boolean hasMore = true;
    try {
      while (hasMore && !out.isFull()) {
        hasMore = addStride(rows, out);
      }
    } catch (BadRow e) {
      throw rows == null ? section.errorAtRow(rowsWritten, e) : section.errorAt(rows, e);
    }
    if (!hasMore) {
      finish(rows);
    }
    if (startsFile) {
      ByteOrderMark.protect(out);
    }
    return hasMore;
  }

  /** Says whether more rows may follow. */
  private boolean addStride(@Nullable Rows input, ChunkSink out) {
    for (int i = 0; i < Batches.STRIDE && !out.isFull(); i++) {
      boolean more = advance();
      if (input != null && input.next() != more) {
        throw section.changed();
      }
      if (!more) {
        return false;
      }
      if (input == null ? !wasEmptyLine() : input.copyOpenEnded(out)) {
        for (int column = 0; column < columns.size(); column++) {
          Cursor<T> cells = columns.get(column);
          out.add(style.openings().get(column));
          cellWriter.write(cells.batch(), cells.row(), style, out);
        }
        out.add(style.closing());
      } else {
        out.add(style.lineBreak());
      }
      rowsWritten++;
      if (input == null && columns.size() == 1) {
        addCodesAlone(columns.getFirst(), out);
      }
    }
    return true;
  }

  /** The rest of the batch needs no look at the table, as far as its next null. */
  private void addCodesAlone(Cursor<T> cells, ChunkSink out) {
    if (cells.batch() instanceof Codes codes) {
      int next = cells.row() + 1;
      int added =
          out.addLines(codes.array(), next, style.openings().getFirst(), style.closing()) - next;
      cells.skip(added);
      rowsWritten += added;
    }
  }

  private boolean advance() {
    boolean more = columns.getFirst().advance();
    for (int column = 1; column < columns.size(); column++) {
      if (columns.get(column).advance() != more) {
        throw section.changed();
      }
    }
    return more;
  }

  /**
   * A column alone has an empty line just where its table has one, so that the two stay in step for
   * readers that skip those. The table is read again only as far as its last null.
   */
  private boolean wasEmptyLine() {
    Cursor<T> cells = columns.getFirst();
    boolean isNull =
        cells.batch() instanceof Strings values
            ? values.isNull(cells.row())
            : cells.batch() instanceof Codes codes && !codes.has(cells.row());
    if (!isNull || !style.keepsEmptyLines()) {
      return false;
    }
    if (lagging == null) {
      lagging = section.openToCopy(List.of());
    }
    for (; rowsLagged <= rowsWritten; rowsLagged++) {
      if (!lagging.next()) {
        throw section.changed();
      }
    }
    return lagging.rowEnd == lagging.rowStart;
  }

  private void finish(@Nullable Rows input) {
    if (input == null) {
      section.checkRowCount(rowsWritten);
    } else {
      section.finishPass(rowsWritten);
    }
  }

  @Override
  public void close() {
    try {
      if (rows != null) {
        rows.window.close();
      } else if (lagging != null) {
        lagging.window.close();
      }
    } finally {
      columns.forEach(Cursor::close);
    }
  }
}
