package dev.permacode.pipeline.counts;

import dev.permacode.formats.Batches;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.RowGroups;
import dev.permacode.formats.Source;
import dev.permacode.formats.parquet.BitmapColumn;
import dev.permacode.formats.parquet.BitmapTableWriter;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Origins;
import dev.permacode.pipeline.columns.Provenance;
import dev.permacode.pipeline.columns.SoleDictionary;
import dev.permacode.pipeline.dataset.InputFile;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Parquet tables with a column of bitmaps, and the sections of them that a question needs. */
public final class BitmapTables {
  record Section(Column column, BitmapColumn cells, RowGroups rows) {
    /** The sizes of its batches, which line up with those of its other columns. */
    int[] batches() {
      return LongStream.iterate(rows.rows(), left -> left > 0, left -> left - Batches.ROWS)
          .mapToInt(left -> (int) Math.min(left, Batches.ROWS))
          .toArray();
    }
  }

  final Question question;
  final RowFilter filter;

  /** Every cell of every reading is held against it. */
  final SoleDictionary dictionary = new SoleDictionary();

  final List<Section> sections;
  private final Origins origins;
  private final List<Column> columns;

  /** Whether the files are such tables, and not tables of codes. With null, ours are. */
  public static boolean areAmong(List<InputFile> files, @Nullable String column) {
    return files.stream()
        .map(file -> BitmapColumn.probe(file.source(), nameOf(column)))
        .flatMap(Optional::stream)
        .findFirst()
        .orElse(column == null && !files.isEmpty());
  }

  private static String nameOf(@Nullable String column) {
    return Objects.requireNonNullElse(column, BitmapTableWriter.COLUMN);
  }

  /** Each file is held against its checksum, and so read whole, unless its folders rule it out. */
  public BitmapTables(Inputs inputs, @Nullable String column, Question question, Merging merging)
      throws IOException, InterruptedException {
    this.question = question;
    for (InputFile file : inputs.files()) {
      if (!BitmapColumn.isParquet(file.source())) {
        throw file.source()
            .invalid("it is not a table of bitmaps, as 'permacode bitmap --table' makes them.");
      }
    }
    columns = Column.open(inputs.files(), nameOf(column), ReadOptions.DEFAULT);
    origins = Provenance.ofTablesOfBitmaps(columns);
    filter = new RowFilter(inputs.files(), question, merging);
    List<InputFile> candidates = inputs.files().stream().filter(filter::foldersAllow).toList();
    var _ = inputs.with(candidates).checked();
    WholeTables.check(candidates);
    sections = Parallel.map(columns, this::neededOf).stream().flatMap(List::stream).toList();
  }

  private List<Section> neededOf(Column column) {
    var cells =
        new BitmapColumn(column.source(), Objects.requireNonNull(column.input().columnName()));
    return IntStream.range(0, column.input().sections())
        .mapToObj(
            index ->
                cells.runsOf(
                    index,
                    cells.isOurs() ? filter.rowGroupsAllow(column.file(), index) : _ -> true))
        .flatMap(List::stream)
        .map(rows -> new Section(column, cells, rows))
        .filter(this::isNeeded)
        .toList();
  }

  private boolean isNeeded(Section section) {
    try (RowFilter.Reader sets = filter.new Reader(section.column.file(), section.rows)) {
      for (int rows : section.batches()) {
        sets.advance(rows);
        if (sets.nextIn(0) < rows) {
          return true;
        }
      }
    }
    return false;
  }

  /** Those that the question needs. */
  public List<InputFile> files() {
    Map<Source, InputFile> files = new LinkedHashMap<>();
    sections.forEach(section -> files.put(section.column.source(), section.column.file()));
    return List.copyOf(files.values());
  }

  /** Of all of the files. */
  public List<Column> columns() {
    return columns;
  }

  public Origins origins() {
    return origins;
  }
}
