package dev.permacode.iceberg.commands;

import static org.apache.iceberg.SnapshotRef.MAIN_BRANCH;

import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Columns;
import dev.permacode.iceberg.catalog.Catalogs;
import dev.permacode.iceberg.catalog.PinnedTable;
import dev.permacode.iceberg.catalog.TableName;
import dev.permacode.iceberg.mirror.MirroredTable;
import dev.permacode.iceberg.mirror.SourceSnapshot;
import dev.permacode.iceberg.mirror.TargetShape;
import dev.permacode.iceberg.rows.TableColumn;
import dev.permacode.iceberg.rows.TableInputs;
import dev.permacode.iceberg.rows.TableRead;
import dev.permacode.pipeline.counts.Merging;
import dev.permacode.pipeline.counts.Question;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.types.Type;

/**
 * The files of some tables of bitmaps that a question needs, each table at one snapshot.
 *
 * @param sources what each table was made from, where that is known
 */
public record BitmapSets(TableInputs files, List<SourceSnapshot> sources) implements Closeable {
  /** With {@code needsEveryPeriod}, files that the question rules out are given too. */
  public static BitmapSets open(
      Catalogs catalogs,
      List<TableName> tables,
      String bitmaps,
      List<String> by,
      Question question,
      boolean needsEveryPeriod,
      Merging merging,
      Path spillFolder) {
    List<TableInputs.Entry> entries = new ArrayList<>();
    List<SourceSnapshot> sources = new ArrayList<>();
    for (TableName name : tables) {
      PinnedTable table = catalogs.load(name);
      TargetShape.checkSupported(name, table.metadata());
      Map<String, TableColumn> columns = new HashMap<>(Map.of(bitmaps, bitmapsOf(table, bitmaps)));
      by.forEach(column -> columns.put(column, TableColumn.named(table, column, "--by")));
      question
          .conditions()
          .forEach(
              it ->
                  columns.put(
                      it.column(), TableColumn.named(table, it.column(), "--where and --set")));
      List<FileScanTask> files = table.files(MAIN_BRANCH);
      MirroredTable ours = new MirroredTable(table);
      if (!ours.recipe().isEmpty()) {
        CodedSource.check(table, files, merging.assumeSame());
        ours.source().ifPresent(sources::add);
      }
      TableRead read = TableRead.of(table, columns);
      List<Period> periods =
          question.conditions().stream()
              .flatMap(it -> Period.named(table, it.column()).stream())
              .distinct()
              .toList();
      Set<FileScanTask> samples = samplesOf(files, periods);
      files.stream()
          .filter(
              file ->
                  needsEveryPeriod
                      || samples.contains(file)
                      || periods.stream()
                          .noneMatch(
                              it ->
                                  it.divides(file)
                                      && question.rulesOut(
                                          it.name(), it.textOf(file).orElse(null), merging)))
          .forEach(file -> entries.add(new TableInputs.Entry(read, file)));
    }
    return new BitmapSets(new TableInputs(entries, spillFolder), sources);
  }

  /**
   * These are read whatever the question, so that a value of the wrong type is still refused. A
   * null shows no type, so each period has a file with a value.
   */
  private static Set<FileScanTask> samplesOf(List<FileScanTask> files, List<Period> periods) {
    Set<FileScanTask> samples = Collections.newSetFromMap(new IdentityHashMap<>());
    files.stream().limit(1).forEach(samples::add);
    for (Period period : periods) {
      files.stream()
          .filter(file -> file.file().recordCount() > 0)
          .filter(file -> period.divides(file) && period.textOf(file).isPresent())
          .limit(1)
          .forEach(samples::add);
    }
    return samples;
  }

  private static TableColumn bitmapsOf(PinnedTable table, String name) {
    return TableColumn.find(table, name)
        .filter(column -> column.field().type().typeId() == Type.TypeID.BINARY)
        .orElseThrow(
            () ->
                PermacodeException.invalid(
                    "%s has no column of bitmaps named %s. 'permacode bitmap' makes them from a table of codes."
                        .formatted(table.name(), Columns.show(name))));
  }

  @Override
  public void close() throws IOException {
    files.close();
  }
}
