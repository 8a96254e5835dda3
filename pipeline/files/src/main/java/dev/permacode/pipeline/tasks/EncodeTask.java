package dev.permacode.pipeline.tasks;

import dev.permacode.client.BulkEncoder;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Snapshot;
import dev.permacode.core.env.Spool;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Encoding;
import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Part;
import dev.permacode.pipeline.output.Outlet;
import dev.permacode.pipeline.output.Output;
import dev.permacode.pipeline.output.Plan;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes files with a column's codes at one version, and adds nothing to the dictionary.
 *
 * @param missesAreNull whether a value that is invalid or has no code gives a null, or else is
 *     refused
 */
public record EncodeTask(
    Coding coding, Function<Dictionary, Snapshot> version, boolean missesAreNull, Outlet outlet)
    implements Task<EncodeTask.Result> {

  public record Result(
      long version,
      long rows,
      long nulls,
      long invalid,
      long misses,
      boolean replayed,
      @Nullable String invalidList) {}

  @Override
  public Result run(Means means) throws IOException, InterruptedException {
    Inputs inputs = Inputs.ofValues(coding.selection(), Part.WHOLE);
    outlet.checkApart(inputs);
    Dictionary dictionary = coding.target().dictionary().get();
    Snapshot snapshot = version.apply(dictionary).reading(coding.reading());
    List<Column> columns = coding.open(inputs, snapshot.rule()::kind);
    // Only misses depend on the version. Without them, a run after later loads is a rerun.
    Long missesAt = missesAreNull ? snapshot.version() : null;
    Job job = Job.read("encode", dictionary, coding.options());
    Plan plan =
        new Plan(job, coding.outputsOf(columns, dictionary, Objects.toString(missesAt, "")));
    try (Output out = outlet.open(plan, means.cores());
        BulkEncoder encoder = snapshot.bulkEncoder();
        Spool spool = means.spoolFor(missesAreNull ? outlet : null)) {
      Encoding encoding = Encoding.lookUp(columns, encoder, spool, means.progress());
      if (!missesAreNull) {
        encoding.requireCodes(snapshot);
      }
      String invalidList = encoding.write(out, snapshot.mark(), coding.layout());
      return new Result(
          snapshot.version(),
          encoding.rows(),
          encoding.nulls(),
          encoding.invalid(),
          encoding.misses(),
          out.isReplay(),
          invalidList);
    }
  }
}
