package dev.permacode.pipeline.tasks;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Snapshot;
import dev.permacode.formats.NewColumn;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Table;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.Outlet;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.dataset.Part;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes files with some columns' codes, and adds nothing to their dictionaries.
 *
 * @param missesAreNull whether a value that is invalid or has no code gives a null, or else is
 *     refused
 */
public record EncodeTask(
    Coding coding, Function<Dictionary, Snapshot> version, boolean missesAreNull, Outlet outlet)
    implements Task<EncodeTask.Result> {

  /** The counts are of each target's column. */
  public record Result(List<Counts> columns, boolean replayed, @Nullable String invalidList) {}

  public record Counts(
      String dictionary,
      @Nullable String column,
      long version,
      long rows,
      long nulls,
      long missing,
      long invalid) {
    /** With those of a later run on the same column. */
    public Counts plus(Counts later) {
      return new Counts(
          dictionary,
          column,
          later.version,
          rows + later.rows,
          nulls + later.nulls,
          missing + later.missing,
          invalid + later.invalid);
    }
  }

  @Override
  public Result run(Means means) throws IOException, InterruptedException {
    Inputs inputs = coding.source().values(Part.WHOLE);
    outlet.checkApart(inputs);
    List<Snapshot> snapshots =
        Target.pin(coding.targets(), it -> version.apply(it).reading(coding.reading()));
    List<List<Column>> columns = coding.open(inputs, target -> snapshots.get(target).rule().kind());
    List<Table> tables = Table.of(columns, NewColumn.CODE, coding.layout());
    // Only misses depend on the versions. Without them, a run after later loads is a rerun.
    String missesAt =
        missesAreNull
            ? snapshots.stream()
                .map(it -> Long.toString(it.version()))
                .collect(Collectors.joining(","))
            : "";
    Job job = Job.read("encode", coding.target().dictionary().get(), coding.options());
    try (Output out =
            outlet.open(new OutputPlan(job, coding.plansOf(tables, missesAt)), means.cores());
        Coder coder =
            means.coderOf(coding.workOn(columns, tables, missesAreNull && !outlet.isStream()))) {
      String invalidList = coder.encode(out, snapshots, coding.reading(), missesAreNull);
      List<Counts> counts =
          IntStream.range(0, columns.size())
              .mapToObj(i -> countsOf(coding.targets().get(i), snapshots.get(i), coder.countsOf(i)))
              .toList();
      return new Result(counts, out.isReplay(), invalidList);
    }
  }

  private static Counts countsOf(Target target, Snapshot snapshot, Coder.RowCounts column) {
    return new Counts(
        target.name(),
        target.column(),
        snapshot.version(),
        column.rows(),
        column.nulls(),
        column.misses(),
        column.invalid());
  }
}
