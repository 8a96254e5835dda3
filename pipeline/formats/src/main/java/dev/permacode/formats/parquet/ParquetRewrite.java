package dev.permacode.formats.parquet;

import dev.permacode.core.MarkSeals;
import dev.permacode.core.env.InOrder;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.core.values.Cells;
import dev.permacode.formats.Columns;
import dev.permacode.formats.Destination;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.Rewrite;
import dev.permacode.formats.Source;
import dev.permacode.formats.SpareCores;
import dev.permacode.formats.TableFields;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** A Parquet file with new columns. The kept ones are copied without being decoded. */
final class ParquetRewrite implements Rewrite {
  private interface Encoders {
    PageEncoder of(int column, int section);
  }

  private record Kept(
      FileMetaData metadata, List<String> newNames, Map<String, Integer> newFieldIds) {}

  private final Source source;

  /** The columns whose marks are copies. */
  private final Set<String> copiedMarks;

  private final List<String> originals;
  private final NewColumn kind;
  private final Layout layout;
  private final Spare<Kept> keptTable;

  ParquetRewrite(
      Source source,
      Spare<Footer> footers,
      Set<String> copiedMarks,
      List<String> originals,
      NewColumn kind,
      Layout layout) {
    this.source = source;
    this.copiedMarks = copiedMarks;
    this.originals = originals;
    this.kind = kind;
    this.layout = layout;
    Columns.checkAbsent(source, List.of(), newNames());
    keptTable = new Spare<>(keptOf(footers.take()), () -> keptOf(footers.take()));
  }

  @Override
  public List<String> newNames() {
    TableFields fields = source.fields();
    return fields == null
        ? kind.namesFor(originals)
        : fields.added().stream().map(TableFields.NewField::name).toList();
  }

  private Kept keptOf(Footer footer) {
    boolean copies = layout != Layout.NEW_COLUMN_ONLY;
    FieldsInFile ofTable =
        source.fields() == null ? null : new FieldsInFile(footer, source.fields());
    List<String> names = ofTable == null ? newNames() : ofTable.newNames();
    if (copies) {
      Columns.checkAbsent(source, footer.names(), names);
    }
    try {
      // Before the removal, as no new column may take the id of one that is left out.
      Map<String, Integer> newFieldIds =
          ofTable == null
              ? FieldIds.forNew(names, Objects.requireNonNull(footer.metadata().schema), copies)
              : ofTable.newIds();
      if (copies) {
        prepareToCopy(footer, ofTable);
      }
      return new Kept(footer.metadata(), names, newFieldIds);
    } catch (BadData e) {
      throw source.invalid(e.problem());
    }
  }

  private void prepareToCopy(Footer footer, @Nullable FieldsInFile ofTable) {
    // The output has our layout, in which a copied mark could pass for the chunks' own.
    copiedMarks.forEach(column -> FooterMarks.seal(footer.metadata(), column, MarkSeals.OF_COPY));
    try (RangeReader file = new RangeReader(source)) {
      ChunkLengths.mend(footer, file);
    }
    if (ofTable != null) {
      ofTable.removeUnwanted();
    } else if (layout == Layout.WITHOUT_ORIGINALS) {
      originals.forEach(column -> ColumnRemoval.remove(footer, column));
    }
    // Fails if a column's type is newer than the library, which then can't write it.
    Thrift.write(footer.metadata());
  }

  @Override
  public void writeCodes(Destination to, Cells<Codes> codes) throws IOException {
    write(to, to::marksOf, (column, section) -> new CodeEncoder(codes.of(column, section)));
  }

  @Override
  public void writeValues(Destination to, Cells<Strings> values) throws IOException {
    write(to, _ -> Map.of(), (column, section) -> new ValueEncoder(values.of(column, section)));
  }

  private void write(
      Destination to, Function<List<String>, Map<String, String>> marks, Encoders encoders)
      throws IOException {
    Kept kept = keptTable.take();
    boolean copies = layout != Layout.NEW_COLUMN_ONLY;
    TableWriter table =
        copies
            ? new TableWriter(to.out(), kept.metadata, kept.newFieldIds)
            : new TableWriter(to.out(), kept.newFieldIds);
    List<TableWriter.Column> added =
        kept.newNames.stream().map(name -> table.addColumn(name, kind)).toList();
    List<List<RowGroup>> sections = Section.groupsOf(kept.metadata);
    List<SectionPages> allPages = new ArrayList<>();
    for (int i = 0; i < sections.size() * added.size(); i++) {
      int section = i / added.size();
      int column = i % added.size();
      allPages.add(
          new SectionPages(source, sections.get(section), () -> encoders.of(column, section)));
    }
    // Pages that are made ahead must be copied and kept, which pays only if a core is idle.
    SpareCores cores = to.cores();
    List<SectionPages> ahead = allPages.size() > 1 ? allPages : List.of();
    try (var _ = cores.occupy();
        RangeReader file = new RangeReader(source, true);
        InOrder<SectionPages> inOrder =
            cores.inOrder(InOrder.each(ahead, pages -> pages.workAhead(cores::areIdle)))) {
      for (List<RowGroup> groups : sections) {
        List<SectionPages> pages = ahead.isEmpty() ? allPages : new ArrayList<>();
        for (RowGroup group : groups) {
          for (int i = 0; copies && i < group.columns.size(); i++) {
            table.copy(group.columns.get(i).meta_data, file);
          }
          // Not before the copy, which needn't wait for the codes.
          while (pages.size() < added.size()) {
            pages.add(Objects.requireNonNull(inOrder.next()));
          }
          writeChunks(added, group.num_rows, pages);
          table.endRowGroup(group.num_rows, copies ? group.sorting_columns : null);
        }
      }
      source.checkUnchanged();
      table.finish(marks.apply(kept.newNames));
    } catch (BadData e) {
      throw source.invalid(e.problem());
    } finally {
      allPages.forEach(SectionPages::close);
    }
  }

  private static void writeChunks(
      List<TableWriter.Column> added, long rows, List<SectionPages> pages) throws IOException {
    for (int i = 0; i < added.size(); i++) {
      TableWriter.Column column = added.get(i);
      while (column.rowsInChunk() < rows) {
        column.write(pages.get(i).next());
      }
      column.endChunk();
    }
  }
}
