package dev.permacode.pipeline.tasks;

import dev.permacode.client.BulkEncoder;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Snapshot;
import dev.permacode.core.env.Spool;
import dev.permacode.formats.NewColumn;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Encoding;
import dev.permacode.pipeline.columns.Pass;
import dev.permacode.pipeline.columns.Table;
import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Origin;
import dev.permacode.pipeline.manifest.Part;
import dev.permacode.pipeline.output.Outlet;
import dev.permacode.pipeline.output.Output;
import dev.permacode.pipeline.output.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
      long invalid) {}

  @Override
  public Result run(Means means) throws IOException, InterruptedException {
    Inputs inputs = Inputs.ofValues(coding.selection(), Part.WHOLE);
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
    Map<Snapshot, BulkEncoder> encoders = new LinkedHashMap<>();
    try (Output out = outlet.open(new Plan(job, coding.plansOf(tables, missesAt)), means.cores());
        Spool spool = means.spoolFor(missesAreNull ? outlet : null)) {
      List<Encoding> encodings = new ArrayList<>();
      for (int i = 0; i < columns.size(); i++) {
        BulkEncoder encoder = encoders.computeIfAbsent(snapshots.get(i), Snapshot::bulkEncoder);
        encodings.add(new Encoding(columns.get(i), encoder::newStream, spool));
      }
      Pass pass = new Pass(encodings, means.progress());
      pass.read();
      means.progress().show("Looking up");
      encoders.values().forEach(BulkEncoder::finish);
      List<Origin> origins = new ArrayList<>();
      for (int i = 0; i < columns.size(); i++) {
        if (!missesAreNull) {
          encodings.get(i).requireCodes(snapshots.get(i));
        }
        origins.add(new Origin(coding.targets().get(i).name(), snapshots.get(i).mark()));
      }
      String invalidList = pass.write(out, tables, origins);
      List<Counts> counts =
          IntStream.range(0, columns.size())
              .mapToObj(i -> countsOf(coding.targets().get(i), snapshots.get(i), encodings.get(i)))
              .toList();
      return new Result(counts, out.isReplay(), invalidList);
    } finally {
      encoders.values().forEach(BulkEncoder::close);
    }
  }

  private static Counts countsOf(Target target, Snapshot snapshot, Encoding column) {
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
