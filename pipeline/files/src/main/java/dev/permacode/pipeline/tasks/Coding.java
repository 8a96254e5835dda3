package dev.permacode.pipeline.tasks;

import dev.permacode.core.values.Reading;
import dev.permacode.core.values.ValueKind;
import dev.permacode.formats.Framing;
import dev.permacode.formats.Input.Layout;
import dev.permacode.formats.ReadOptions;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Provenance;
import dev.permacode.pipeline.columns.Table;
import dev.permacode.pipeline.dataset.DatasetSource;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.OutputPlan;
import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Which values are to get codes, and how their files are read.
 *
 * @param asIs raise no suspicion about the files, but still about the spellings of their values
 * @param layout of the outputs, if there are any
 */
public record Coding(
    DatasetSource source,
    List<Target> targets,
    Reading reading,
    Framing framing,
    boolean asIs,
    Layout layout) {

  Target target() {
    return targets.getFirst();
  }

  /** Stands for the options with which the same inputs would give other files. */
  String options() throws IOException, InterruptedException {
    Object columnsKept =
        layout == Layout.WITHOUT_ORIGINALS ? layout : layout == Layout.NEW_COLUMN_ONLY;
    return Target.addTo(Job.digestOf(reading, framing, source.format(), columnsKept), targets);
  }

  /**
   * Opens each target's column in one writer's share of a table's files. It refuses one that holds
   * codes, whose digits would be taken for ids.
   */
  List<List<Column>> open(Inputs share, IntFunction<ValueKind> kindOfTarget)
      throws IOException, InterruptedException {
    List<List<Column>> columns =
        Column.openEach(
            share.checked(),
            Target.columnsOf(targets),
            target ->
                new ReadOptions(
                    framing, () -> kindOfTarget.apply(target), asIs || reading.exact()));
    columns.stream().flatMap(List::stream).forEach(Provenance::checkHoldsValues);
    return columns;
  }

  Coder.Work workOn(List<List<Column>> columns, List<Table> tables, boolean listsInvalid) {
    return new Coder.Work(targets, columns, tables, framing, asIs || reading.exact(), listsInvalid);
  }

  /** The request is what else the codes depend on, besides the dictionaries and the columns. */
  List<OutputPlan.File> plansOf(List<Table> tables, String request)
      throws IOException, InterruptedException {
    String identity = target().dictionary().get().identity();
    return tables.stream().map(table -> table.plan(table.fingerprint(identity, request))).toList();
  }

  /** Opens a column of codes in the same files as the values, and in the same order. */
  List<Column> openCodes(Inputs inputs, String name) throws IOException, InterruptedException {
    return Column.openCodes(inputs.files(), name, framing, asIs || reading.exact());
  }
}
