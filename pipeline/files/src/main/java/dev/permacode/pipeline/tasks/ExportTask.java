package dev.permacode.pipeline.tasks;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Snapshot;
import dev.permacode.pipeline.columns.EntriesOfCodes;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.Outlet;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.support.UsageException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writes a version as a table of value and code, in the order of codes.
 *
 * @param since the version whose strings are left out; 0 has none
 * @param ending of the files, which says what format they have
 */
public record ExportTask(
    Dictionary dictionary, Snapshot snapshot, long since, String ending, Outlet outlet)
    implements Task<ExportTask.Result> {
  private static final long LEAST_ROWS_PER_FILE = 250_000;
  private static final long MOST_ROWS_PER_FILE = 4_000_000;

  /** Enough to keep many cores busy. It is fixed, so every machine writes the same files. */
  private static final int FILES_WANTED = 32;

  public record Result(long rows, int files) {}

  @Override
  public Result run(Means means) throws IOException, InterruptedException {
    UsageException.check(
        since >= 0 && since <= snapshot.version(),
        "--since must be from 0 to the version that is exported, " + snapshot.version() + ".");
    Snapshot earlier = since == 0 ? null : dictionary.at(since);
    if (earlier != null) {
      snapshot.checkMark(earlier.mark(), earlier.toString());
    }
    long first = earlier == null ? 0 : earlier.count();
    long rows = snapshot.count() - first;
    long target =
        Math.clamp(Math.ceilDiv(rows, FILES_WANTED), LEAST_ROWS_PER_FILE, MOST_ROWS_PER_FILE);
    int count = outlet.isStream() ? 1 : (int) Math.max(1, Math.ceilDiv(rows, target));
    long rowsPerFile = Math.ceilDiv(rows, count);
    List<OutputPlan.File> files =
        IntStream.range(0, count)
            .mapToObj(file -> "part-%05d.%s".formatted(file, ending))
            .map(
                name ->
                    new OutputPlan.File(name, List.of(), OutputPlan.NewColumns.exportedTo(name)))
            .toList();
    Job job = Job.read("export", dictionary, since == 0 ? ending : ending + " since " + since);
    LongAdder done = new LongAdder();
    try (Output out = outlet.open(new OutputPlan(job, files), means.cores())) {
      means.progress().show("Exporting", done::sum, rows);
      out.write(
          snapshot.mark(),
          (file, to) -> {
            LongStream codes =
                snapshot.codes(first + file * rowsPerFile, first + (file + 1) * rowsPerFile);
            return EntriesOfCodes.export(
                files.get(file).name(), to, snapshot.forExport(), codes, done);
          });
    }
    return new Result(rows, count);
  }
}
