package dev.permacode.formats.parquet;

import dev.permacode.core.env.InOrder;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Columns;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Input;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.Numbering;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.Source;
import dev.permacode.formats.SpareCores;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * One column of a Parquet file. A load may have thousands of these, so the footer, which can take
 * megabytes, is not kept but read again for writing.
 */
final class ParquetInput implements Input {
  private final Source source;
  private final Footer.Column column;
  private final ValueText text;
  private final List<Section> sections;
  private final Map<String, List<String>> marks;
  private final long rows;
  private final AtomicLong rowsRead = new AtomicLong();

  ParquetInput(Source source, @Nullable String name, ReadOptions options) {
    this.source = source;
    Footer footer = Footer.read(source);
    List<Footer.Column> columns = name == null ? footer.columns() : footer.columnsTowards(name);
    column =
        columns.get(
            Columns.choose(source, columns.stream().map(Footer.Column::name).toList(), name));
    marks = FooterMarks.read(footer);
    rows = footer.metadata().num_rows;
    try {
      text = ValueText.of(footer, column, options);
      sections = Section.of(footer, column, options.exact() ? null : text.type());
    } catch (BadData e) {
      throw source.invalid(e.problem());
    }
  }

  @Override
  public String columnName() {
    return column.name();
  }

  @Override
  public String newColumnName(NewColumn kind, Layout layout) {
    return kind.nameFor(column.name());
  }

  @Override
  public boolean keepsMarks() {
    return true;
  }

  @Override
  public Map<String, List<String>> marks() {
    return marks;
  }

  @Override
  public long fingerprintOfColumn() {
    return source.fingerprint(
        sections.stream()
            .flatMap(section -> section.chunks().stream())
            .map(chunk -> new Source.Range(chunk.start(), chunk.start() + chunk.length()))
            .toList());
  }

  @Override
  public int sections() {
    return sections.size();
  }

  @Override
  public long sectionBytes(int section) {
    return sections.get(section).chunks().stream().mapToLong(Section.Chunk::length).sum();
  }

  @Override
  public long bytesRead() {
    long read = rowsRead.get();
    return read >= rows ? source.sizeBytes() : (long) ((double) read / rows * source.sizeBytes());
  }

  @Override
  public Batches<Strings> readValues(int section) {
    return new ValueBatches(reader(section, true), text);
  }

  @Override
  public Batches<Codes> readCodes(int section) {
    return new CodeBatches(reader(section, false), text);
  }

  @Override
  public Batches<int[]> readNumbers(int section, Numbering numbering) {
    return new NumberBatches(reader(section, false), text, numbering);
  }

  private ColumnReader reader(int section, boolean takesTurns) {
    return new ColumnReader(source, column, sections.get(section), rowsRead::addAndGet, takesTurns);
  }

  @Override
  public void checkWritable(NewColumn kind, Layout layout) {
    if (layout == Layout.WHOLE_TABLE) {
      footerFor(kind, layout);
    }
  }

  private FileMetaData footerFor(NewColumn kind, Layout layout) {
    Footer footer = Footer.read(source);
    source.checkUnchanged();
    if (layout == Layout.WHOLE_TABLE) {
      Columns.checkAbsent(source, footer.names(), kind.nameFor(column.name()));
      try (RangeReader file = new RangeReader(source)) {
        ChunkLengths.mend(footer, file);
        // Fails if a column's type is newer than the library, which then can't write it.
        Thrift.write(footer.metadata());
      } catch (BadData e) {
        throw source.invalid(e.problem());
      }
    }
    return footer.metadata();
  }

  @Override
  public void writeCodes(Destination to, Layout layout, IntFunction<Batches<Codes>> codes)
      throws IOException {
    write(to, layout, NewColumn.CODE, section -> new CodeEncoder(codes.apply(section)));
  }

  @Override
  public void writeValues(Destination to, Layout layout, IntFunction<Batches<Strings>> values)
      throws IOException {
    write(to, layout, NewColumn.VALUE, section -> new ValueEncoder(values.apply(section)));
  }

  private void write(
      Destination to, Layout layout, NewColumn kind, IntFunction<PageEncoder> encoders)
      throws IOException {
    FileMetaData original = footerFor(kind, layout);
    boolean whole = layout == Layout.WHOLE_TABLE;
    TableWriter table = whole ? new TableWriter(to.out(), original) : new TableWriter(to.out());
    TableWriter.Column added = table.addColumn(kind.nameFor(column.name()), kind);
    Iterator<RowGroup> groups = original.row_groups.iterator();
    List<SectionPages> pagesOfSections =
        IntStream.range(0, sections.size())
            .mapToObj(i -> new SectionPages(source, sections.get(i), () -> encoders.apply(i)))
            .toList();
    // Pages that are made ahead must be copied and kept, which pays only if a core is idle.
    SpareCores cores = to.cores();
    try (var _ = cores.occupy();
        RangeReader file = new RangeReader(source, true);
        InOrder<SectionPages> inOrder =
            cores.inOrder(
                InOrder.each(pagesOfSections, pages -> pages.workAhead(cores::areIdle)))) {
      for (SectionPages pages; (pages = inOrder.next()) != null; ) {
        for (int i = 0; i < pages.section().chunks().size(); i++) {
          writeRowGroup(table, added, groups.next(), whole ? file : null, pages);
        }
      }
      source.checkUnchanged();
      table.finish(kind == NewColumn.CODE ? to.mark() : null);
    } catch (BadData e) {
      throw source.invalid(e.problem());
    } finally {
      pagesOfSections.forEach(SectionPages::close);
    }
  }

  /** Copies the group's own columns from {@code file}, unless that is null. */
  private static void writeRowGroup(
      TableWriter table,
      TableWriter.Column added,
      RowGroup group,
      @Nullable RangeReader file,
      SectionPages pages)
      throws IOException {
    if (file != null) {
      for (ColumnChunk chunk : group.columns) {
        table.copy(chunk.meta_data, file);
      }
    }
    while (added.rowsInChunk() < group.num_rows) {
      added.write(pages.next());
    }
    added.endChunk();
    table.endRowGroup(group.num_rows, file == null ? null : group.sorting_columns);
  }
}
