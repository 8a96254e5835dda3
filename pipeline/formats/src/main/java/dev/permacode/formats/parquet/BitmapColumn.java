package dev.permacode.formats.parquet;

import dev.permacode.formats.Columns;
import dev.permacode.formats.RowGroups;
import dev.permacode.formats.Source;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * A column of bitmaps, whose cells may be far longer than any value. Its sections are the file's.
 */
public final class BitmapColumn {
  private final Source source;
  private final Footer.Column column;
  private final List<Section> sections;
  private final boolean isOurs;

  public BitmapColumn(Source source, String name) {
    this.source = source;
    Footer footer = Footer.read(source);
    isOurs = noteIn(footer, BitmapTableWriter.MADE_FROM_KEY).isPresent();
    column =
        find(source, footer, name)
            .orElseThrow(() -> Columns.missing(source, footer.names(), name, "Check --column."));
    if (!isBinary(column)) {
      throw source.invalid(
          "the column %s does not hold bitmaps. 'permacode bitmap' makes them from codes."
              .formatted(Columns.show(name)));
    }
    try {
      sections = Section.of(footer, column, null);
    } catch (BadData e) {
      throw source.invalid(e.problem());
    }
  }

  private static Optional<Footer.Column> find(Source source, Footer footer, String name) {
    try {
      if (source.fields() != null) {
        return new FieldsInFile(footer, source.fields()).toRead(name);
      }
    } catch (BadData e) {
      throw source.invalid(e.problem());
    }
    return Columns.has(footer.names(), name)
        ? Optional.of(footer.columns().get(Columns.choose(source, footer.names(), name)))
        : Optional.empty();
  }

  public static boolean isParquet(Source source) {
    return source.name().toLowerCase(Locale.ROOT).endsWith(".parquet");
  }

  private static boolean isBinary(Footer.Column column) {
    return column.element().type == Type.BYTE_ARRAY
        && column.element().repetition_type != FieldRepetitionType.REPEATED;
  }

  /**
   * Whether a file has a column of bitmaps by that name, unless it has no cell to tell by. Every
   * form of bitmap has a zero byte, and the text of a code has none.
   */
  public static Optional<Boolean> probe(Source source, String name) {
    if (!isParquet(source)
        || find(source, Footer.read(source), name).filter(BitmapColumn::isBinary).isEmpty()) {
      return Optional.of(false);
    }
    BitmapColumn column = new BitmapColumn(source, name);
    for (int section = 0; section < column.sections.size(); section++) {
      try (Cells cells = column.read(section)) {
        for (long row = 0, rows = column.rows(section); row < rows; row++) {
          ByteBuffer cell = cells.at(row);
          if (cell != null) {
            return Optional.of(IntStream.range(0, cell.limit()).anyMatch(at -> cell.get(at) == 0));
          }
        }
      }
    }
    return Optional.empty();
  }

  /** What a table of ours says of the outputs that it sums up. */
  public static Optional<String> madeFrom(Source source) {
    return noteIn(Footer.read(source), BitmapTableWriter.MADE_FROM_KEY);
  }

  /** Such as {@code 0/3}, for the first of a table's three files. One of one has none. */
  public static Optional<String> part(Source source) {
    return noteIn(Footer.read(source), BitmapTableWriter.PART_KEY);
  }

  private static Optional<String> noteIn(Footer footer, String key) {
    return Optional.ofNullable(StoredSchemas.asMap(footer.metadata().key_value_metadata).get(key));
  }

  public long rows(int section) {
    return sections.get(section).chunks().stream().mapToLong(Section.Chunk::rows).sum();
  }

  /** The runs of the section's row groups that pass a test of their places in it. */
  public List<RowGroups> runsOf(int section, IntPredicate isWanted) {
    List<Section.Chunk> chunks = sections.get(section).chunks();
    List<RowGroups> runs = new ArrayList<>();
    long before = 0;
    for (int from = 0, to = 0; from < chunks.size(); from = to) {
      boolean wanted = isWanted.test(from);
      long rows = 0;
      while (to < chunks.size() && isWanted.test(to) == wanted) {
        rows += chunks.get(to++).rows();
      }
      if (wanted) {
        runs.add(new RowGroups(section, from, to, before, rows));
      }
      before += rows;
    }
    return runs;
  }

  /** Whether {@code bitmap} wrote it, so that a dictionary page has only names that rows have. */
  public boolean isOurs() {
    return isOurs;
  }

  public Cells read(int section) {
    return new Cells(sections.get(section));
  }

  /** A section's cells. A row group of which none is wanted is never read. */
  public final class Cells implements AutoCloseable {
    private final Section section;
    private final Iterator<Section.Chunk> chunks;
    private @Nullable ColumnReader open;
    private long nextRow;
    private long endOfChunk;

    private Cells(Section section) {
      this.section = section;
      this.chunks = section.chunks().iterator();
    }

    /** A later row's bytes, which last until the next call, or null for a null. */
    public @Nullable ByteBuffer at(long row) {
      ColumnReader reader = open;
      while (reader == null || row >= endOfChunk) {
        close();
        Section.Chunk chunk = chunks.next();
        nextRow = endOfChunk;
        endOfChunk += chunk.rows();
        open =
            row >= endOfChunk
                ? null
                : new ColumnReader(
                    source,
                    column,
                    new Section(section.firstRow() + nextRow, List.of(chunk)),
                    _ -> {},
                    false);
        reader = open;
      }
      for (; nextRow < row; nextRow++) {
        var _ = next(reader);
      }
      nextRow++;
      return next(reader);
    }

    private static @Nullable ByteBuffer next(ColumnReader reader) {
      try {
        if (reader.run() == 0) {
          throw BadData.damaged("a column has fewer rows than its footer says");
        }
        Values values = reader.values();
        ByteBuffer cell = null;
        if (values != null) {
          values.advance();
          cell = ByteBuffer.wrap(values.bytes).slice(values.start, values.length);
        }
        reader.consumed(1);
        return cell;
      } catch (BadData e) {
        throw reader.failure(e, reader.rowsBefore());
      }
    }

    @Override
    public void close() {
      if (open != null) {
        open.close();
        open = null;
      }
    }
  }
}
