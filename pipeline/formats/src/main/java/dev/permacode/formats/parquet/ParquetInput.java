package dev.permacode.formats.parquet;

import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.formats.Batches;
import dev.permacode.formats.Columns;
import dev.permacode.formats.Input;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.RowGroups;
import dev.permacode.formats.Source;
import dev.permacode.formats.ValueNumbering;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** One column of a Parquet file. */
final class ParquetInput extends ParquetRows implements Input {
  private final Footer.Column column;
  private final String name;
  private final ValueText text;
  private final List<Section> sections;

  private final long rows;
  private final AtomicLong rowsRead = new AtomicLong();

  /** In a table's file, the column may have another name than the one that it goes by. */
  ParquetInput(
      Source source, Footer footer, Footer.Column column, String name, ReadOptions options) {
    super(source, footer);
    this.column = column;
    this.name = name;
    rows = footer.metadata().num_rows;
    text = ValueText.of(footer, column, options);
    sections = Section.of(footer, column, options.exact() ? null : text.type());
  }

  /** The named column, or with null the only one. */
  static Footer.Column choose(Source source, Footer footer, @Nullable String name) {
    List<Footer.Column> columns = name == null ? footer.columns() : footer.columnsTowards(name);
    List<String> names = columns.stream().map(Footer.Column::name).toList();
    if (name != null && !footer.names().contains(name)) {
      Variants.checkOutside(footer, name);
    }
    Footer.Column column = columns.get(Columns.choose(source, names, name));
    if (column.element().num_children > 0) {
      Variants.checkOutside(footer, column.name());
    }
    return column;
  }

  @Override
  public String columnName() {
    return name;
  }

  /** Only plain bytes have no annotation. All that has one is read as text. */
  @Override
  public boolean isText() {
    SchemaElement type = column.element();
    return type.isSetLogicalType() || type.isSetConverted_type();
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
    return new ValueBatches(reader(section, true), text, rows);
  }

  @Override
  public Batches<Codes> readCodes(int section) {
    return new CodeBatches(reader(section, false), text);
  }

  @Override
  public Batches<int[]> readNumbers(int section, ValueNumbering numbering) {
    return new NumberBatches(reader(section, false), text, numbering);
  }

  @Override
  public Batches<int[]> readNumbers(RowGroups some, ValueNumbering numbering) {
    Section whole = sections.get(some.section());
    Section part =
        new Section(
            whole.firstRow() + some.rowsBefore(), whole.chunks().subList(some.from(), some.to()));
    return new NumberBatches(
        new ColumnReader(source, column, part, _ -> {}, false), text, numbering);
  }

  @Override
  public BitSet rowGroupsWithout(int section, ValueNumbering numbering, int number) {
    BitSet without = new BitSet();
    try (NumberBatches names = new NumberBatches(reader(section, false), text, numbering)) {
      for (int group = 0; group < sections.get(section).chunks().size(); group++) {
        without.set(group, names.nextChunkLacks(number));
      }
    }
    return without;
  }

  private ColumnReader reader(int section, boolean takesTurns) {
    return new ColumnReader(source, column, sections.get(section), rowsRead::addAndGet, takesTurns);
  }
}
