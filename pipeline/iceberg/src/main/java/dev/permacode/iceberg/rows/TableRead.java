package dev.permacode.iceberg.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.formats.TableFields;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.mirror.MirroredTable;
import dev.permacode.pipeline.dataset.NamedMark;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;

/**
 * What a task reads of a table's files, and what it changes if it writes them again.
 *
 * @param columns by the names that the task opens them with
 * @param constants further columns that have one value in each file, by name
 * @param codes the marks of those columns that hold codes
 */
public record TableRead(
    PinnedTable table,
    Map<String, TableColumn> columns,
    Map<String, Function<FileScanTask, Optional<String>>> constants,
    Map<String, NamedMark> codes,
    List<TableFields.NewField> added,
    boolean dropsColumns) {

  /** With the marks that the table has for these columns. Check that they cover the files. */
  public static TableRead of(PinnedTable table, Map<String, TableColumn> columns) {
    Map<String, NamedMark> codes = new HashMap<>();
    columns.forEach(
        (name, column) ->
            new MirroredTable(table)
                .markOfField(column.id())
                .ifPresent(mark -> codes.put(name, new NamedMark("", mark))));
    return new TableRead(table, columns, Map.of(), codes, List.of(), false);
  }

  public TableRead adding(List<TableFields.NewField> fields, boolean inPlaceOfColumns) {
    return new TableRead(table, columns, constants, codes, fields, inPlaceOfColumns);
  }

  public TableRead withConstant(String name, Function<FileScanTask, Optional<String>> value) {
    return new TableRead(table, columns, Map.of(name, value), codes, added, dropsColumns);
  }

  /**
   * Whether the file can be read as it is. Otherwise its live rows are first copied, on this
   * machine.
   */
  public boolean isPlain(FileScanTask file) {
    return file.file().format() == FileFormat.PARQUET
        && file.deletes().isEmpty()
        && columns.values().stream().allMatch(column -> column.in(file).isPresent());
  }

  /** For the file itself if it is plain, and otherwise for the copy. */
  TableFields fieldsOf(FileScanTask file) {
    boolean isPlain = isPlain(file);
    Map<String, TableFields.Stored> read = new HashMap<>();
    columns.forEach(
        (name, column) ->
            read.put(name, isPlain ? column.in(file).orElseThrow() : column.inWholeFile()));
    List<TableFields.Stored> removed = dropsColumns ? List.copyOf(read.values()) : List.of();
    constants.forEach(
        (name, value) ->
            read.put(
                name,
                new TableFields.Stored(
                    0,
                    TableFields.Names.UNMAPPED,
                    false,
                    true,
                    value.apply(file).map(it -> it.getBytes(UTF_8)).orElse(null))));
    long rows = file.file().recordCount();
    return new TableFields(
        table.name().toString(), read, added, removed, isPlain && rows >= 0 ? rows : null);
  }

  /** What the columns' values depend on besides the files themselves. It ends each unit's key. */
  public String keySuffix() {
    return columns.values().stream()
        .map(TableColumn::otherNames)
        .sorted()
        .collect(Collectors.joining());
  }

  /**
   * What else goes into the key of a file that is written again with all of its columns. A copy of
   * live rows has only those that the table then had. The fixed words set apart the files that
   * release 0.7.0 may have misread: those that go by names, and Avro's, which may have been cut.
   */
  public String keySuffixOf(FileScanTask file) {
    boolean hasAvro =
        file.file().format() == FileFormat.AVRO
            || file.deletes().stream().anyMatch(it -> it.format() == FileFormat.AVRO);
    if (table.nameMapping().isEmpty()) {
      return hasAvro ? " whole" : "";
    }
    return isPlain(file) ? " mapped" : " " + table.mappingDigest();
  }
}
