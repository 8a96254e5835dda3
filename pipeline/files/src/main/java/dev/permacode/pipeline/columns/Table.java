package dev.permacode.pipeline.columns;

import dev.permacode.formats.Columns;
import dev.permacode.formats.Input;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.Partition;
import dev.permacode.formats.Rewrite;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.support.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One file with its chosen columns, which is to be written again with a new one for each. */
public record Table(List<Column> columns, NewColumn kind, Layout layout, Rewrite rewrite) {
  /** For the result of {@link Column#openEach}. It refuses a table that can't be written so. */
  public static List<Table> of(List<List<Column>> byName, NewColumn kind, Layout layout)
      throws IOException, InterruptedException {
    return Parallel.map(
        IntStream.range(0, byName.getFirst().size()).boxed().toList(),
        file -> {
          List<Column> columns = byName.stream().map(files -> files.get(file)).toList();
          if (layout == Layout.WITHOUT_ORIGINALS) {
            columns.forEach(Table::checkCanBeDropped);
          }
          List<Input> inputs = columns.stream().map(Column::input).toList();
          return new Table(columns, kind, layout, inputs.getFirst().rewrite(inputs, kind, layout));
        });
  }

  private static void checkCanBeDropped(Column column) {
    if (column.input() instanceof Partition partition
        && ("/" + column.fileName()).contains("/" + partition.folder() + "/")) {
      throw column
          .source()
          .invalid(
              "its output would still have the value, in the folder %s. Leave out --drop-values, or make that folder the PATH."
                  .formatted(Columns.show(partition.folder())));
    }
  }

  public OutputPlan.File plan(OutputPlan.@Nullable Fingerprint fingerprint) {
    Column first = columns.getFirst();
    List<String> added = rewrite.newNames();
    Map<String, NamedMark> kept = new TreeMap<>();
    if (layout != Layout.NEW_COLUMN_ONLY) {
      CopiedMarks.withoutCopies(first)
          .forEach((name, origin) -> kept.put(rewrite.keptName(name), origin));
    }
    return new OutputPlan.File(
        first.fileName(),
        List.of(first.file()),
        new OutputPlan.NewColumns(added, kind == NewColumn.CODE ? added : List.of()),
        kept,
        fingerprint);
  }

  /** The request is what else the codes depend on. The job's options cover further dictionaries. */
  public OutputPlan.Fingerprint fingerprint(String dictionaryIdentity, String request) {
    Column first = columns.getFirst();
    List<String> words =
        new ArrayList<>(
            List.of(dictionaryIdentity, String.valueOf(first.input().columnName()), request));
    for (Column column : columns) {
      if (column.input() instanceof Partition partition) {
        words.add(partition.folder());
      }
    }
    return new OutputPlan.Fingerprint(
        first.file(), columns.size() == 1 ? first.input() : null, layout, words);
  }
}
