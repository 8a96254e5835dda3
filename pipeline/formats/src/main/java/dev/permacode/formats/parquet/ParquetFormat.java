package dev.permacode.formats.parquet;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Entries;
import dev.permacode.formats.Format;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Input;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.Partition;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.Source;
import dev.permacode.formats.TableFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Parquet. Libraries parse the metadata and decompress; pages are decoded here, straight into
 * batches, and other columns are copied without being decoded.
 */
public final class ParquetFormat implements Format {
  private static final int EXPORT_GROUP_ROWS = 1 << 19;

  @Override
  public Input open(Source source, @Nullable String column, ReadOptions options) {
    Footer footer = Footer.read(source);
    try {
      if (source.fields() == null) {
        Footer.Column chosen = ParquetInput.choose(source, footer, column);
        return new ParquetInput(source, footer, chosen, chosen.name(), options);
      }
      String name = Objects.requireNonNull(column);
      FieldsInFile table = new FieldsInFile(footer, source.fields());
      Footer.Column stored = table.toRead(name).orElse(null);
      return stored == null
          ? Partition.constant(
              source, new ParquetRows(source, footer), name, table.named(name).otherwise())
          : new ParquetInput(source, footer, stored, name, options);
    } catch (BadData e) {
      throw source.invalid(e.problem());
    }
  }

  @Override
  public TableFile openRows(Source source, ReadOptions options) {
    return new ParquetRows(source, Footer.read(source));
  }

  @Override
  public void export(Destination to, Batches<Entries> entries) throws IOException {
    TableWriter table = new TableWriter(to.out(), to.fieldIds());
    TableWriter.Column values = table.addColumn(Formats.EXPORTED_VALUES, NewColumn.VALUE);
    TableWriter.Column codes = table.addColumn(Formats.EXPORTED_CODES, NewColumn.CODE);
    ExportGroup group;
    do {
      group = new ExportGroup(entries);
      writePages(new ValueEncoder(group), values);
      if (group.rows > 0) {
        values.endChunk();
        writePages(new CodeEncoder(group.codes::poll), codes);
        codes.endChunk();
        table.endRowGroup(group.rows, null);
      }
    } while (!group.last);
    table.finish(to.marksOf(List.of(Formats.EXPORTED_CODES)));
  }

  @Override
  public void copyMarked(Source source, String column, Destination to) throws IOException {
    Footer footer = Footer.read(source);
    FooterMarks.write(footer.metadata(), column, to.marks().get().getFirst());
    try (RangeReader file = new RangeReader(source)) {
      file.select(0, footer.start());
      file.copyRemaining(to.out());
      TableWriter.writeFooter(footer.metadata(), to.out());
    } catch (BadData e) {
      throw source.invalid(e.problem());
    }
  }

  private static void writePages(PageEncoder encoder, TableWriter.Column column)
      throws IOException {
    try (encoder) {
      for (Page page; (page = encoder.next(Page.MOST_ROWS)) != null; ) {
        column.write(page);
      }
    }
  }

  /** One row group's values. Their codes wait here, as a column is written whole. */
  private static final class ExportGroup implements Batches<Strings> {
    private final Batches<Entries> entries;
    private final Queue<Codes> codes = new ArrayDeque<>();
    private long rows;
    private boolean last;

    ExportGroup(Batches<Entries> entries) {
      this.entries = entries;
    }

    @Override
    public @Nullable Strings next() {
      if (last || rows >= EXPORT_GROUP_ROWS) {
        return null;
      }
      Entries next = entries.next();
      if (next == null) {
        last = true;
        return null;
      }
      codes.add(new Codes(next.codes().array().clone()));
      rows += next.codes().count();
      return next.values();
    }
  }
}
