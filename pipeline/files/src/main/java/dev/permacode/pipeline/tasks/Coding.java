package dev.permacode.pipeline.tasks;

import dev.permacode.client.Dictionary;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.ValueKind;
import dev.permacode.formats.Framing;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.ReadOptions;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Provenance;
import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.input.Selection;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.output.Plan;
import dev.permacode.pipeline.support.UsageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Which values are to get codes, and how their files are read.
 *
 * @param asIs raise no doubt about the files, but still about the spellings of their values
 * @param layout of the outputs, if there are any
 */
public record Coding(
    Selection selection,
    List<Target> targets,
    Reading reading,
    Framing framing,
    boolean asIs,
    Layout layout) {
  public Coding {
    UsageException.check(targets.size() == 1, "One pass over the files codes one column.");
  }

  Target target() {
    return targets.getFirst();
  }

  /** Stands for the options with which the same inputs would give other files. */
  String options() {
    return Job.digestOf(reading, framing, selection.format(), layout == Layout.NEW_COLUMN_ONLY);
  }

  /**
   * Opens the column in one writer's share of a table's files. It refuses one that holds codes,
   * whose digits would be taken for ids.
   */
  List<Column> open(Inputs share, Supplier<ValueKind> kind)
      throws IOException, InterruptedException {
    ReadOptions options = new ReadOptions(framing, kind, asIs || reading.exact());
    List<Column> columns = Column.open(share.checked(), target().column(), options);
    columns.forEach(Provenance::checkHoldsValues);
    return columns;
  }

  /**
   * The files again, with the column's codes.
   *
   * @param request what else the codes depend on, besides the dictionary and the column
   */
  List<Plan.File> outputsOf(List<Column> columns, Dictionary dictionary, String request) {
    List<Plan.File> files = new ArrayList<>();
    for (Column column : columns) {
      List<String> words =
          List.of(dictionary.identity(), String.valueOf(column.input().columnName()), request);
      files.add(
          column.output(
              NewColumn.CODE,
              layout,
              new Plan.Fingerprint(column.file(), column.input(), layout, words)));
    }
    return files;
  }
}
