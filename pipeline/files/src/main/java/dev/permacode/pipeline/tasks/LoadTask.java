package dev.permacode.pipeline.tasks;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Mark;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Spool;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Encoding;
import dev.permacode.pipeline.columns.PendingLoad;
import dev.permacode.pipeline.input.Inputs;
import dev.permacode.pipeline.manifest.Job;
import dev.permacode.pipeline.manifest.Part;
import dev.permacode.pipeline.output.Outlet;
import dev.permacode.pipeline.output.Output;
import dev.permacode.pipeline.output.Plan;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One writer's run of a load: it reads its files, commits, and writes them with their codes.
 *
 * @param id null for a random one
 * @param split whether every part is given the same files, and takes its share of them
 * @param outlet null if no codes are wanted
 */
public record LoadTask(
    Coding coding,
    @Nullable String id,
    Part part,
    boolean split,
    @Nullable Outlet outlet,
    Committer committer)
    implements Task<LoadTask.Result> {

  /** Commits a load. A caller that must know whether a failure came after that wraps the call. */
  @FunctionalInterface
  public interface Committer {
    LoadResult commit(Load load) throws InterruptedException;
  }

  /**
   * A finished run.
   *
   * @param replayed whether the id was committed before, or the same rows were in the output
   * @param invalidList the file that lists the invalid rows, if there is one
   * @param phases where the time went, in order
   */
  public record Result(
      LoadResult load,
      boolean replayed,
      @Nullable String invalidList,
      Map<String, Duration> phases) {}

  @Override
  public Result run(Means means) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Map<String, Duration> phases = new LinkedHashMap<>();
    String loadId = id == null ? LoadOptions.defaults().id() : id;
    LoadOptions options =
        new LoadOptions(loadId, part.index(), part.count(), outlet != null)
            .withReading(coding.reading());
    Inputs table;
    // This one begins only to tell the other parts of a refusal.
    try (PendingLoad unlisted = new PendingLoad(coding.target().dictionary(), options)) {
      table = unlisted.takingInput(this::listInputs);
    }
    options = options.withListing(split ? table.listing() : 0);
    try (PendingLoad pending = new PendingLoad(coding.target().dictionary(), options)) {
      List<Column> columns =
          pending.takingInput(() -> coding.open(split ? table.share(part) : table, pending::kind));
      try (Output out =
              outlet == null
                  ? null
                  : pending.takingInput(() -> open(outlet, columns, table, loadId, means));
          Spool spool = means.spoolFor(outlet)) {
        if (out != null) {
          var _ = pending.takingInput(() -> checkHistory(out));
        }
        Load load = pending.get();
        phases.put("prepare", since(startNanos));
        Encoding encoding = new Encoding(columns, load::newStream, spool, means.progress());
        pending.takingInput(encoding::read);
        means
            .progress()
            .show(part.count() == 1 ? "Committing" : "Waiting for all parts, and the commit");
        LoadResult result =
            out == null ? committer.commit(load) : out.commit(() -> committer.commit(load));
        phases.putAll(result.phases());
        String invalidList = null;
        if (out != null) {
          long writeStartNanos = System.nanoTime();
          invalidList = encoding.write(out, result.mark(), coding.layout());
          phases.put("write", since(writeStartNanos));
        }
        boolean replayed = load.wasCommittedByAnother() || (out != null && out.isReplay());
        return new Result(result, replayed, invalidList, phases);
      }
    }
  }

  private Inputs listInputs() throws IOException, InterruptedException {
    Inputs table = Inputs.ofValues(coding.selection(), split ? Part.WHOLE : part);
    if (outlet != null) {
      outlet.checkApart(table);
    }
    return table;
  }

  private Output open(Outlet to, List<Column> columns, Inputs table, String loadId, Means means)
      throws IOException, InterruptedException {
    Dictionary dictionary = coding.target().dictionary().get();
    Job job = Job.load(dictionary, coding.target().column(), loadId, part, coding.options());
    List<Plan.File> files = coding.outputsOf(columns, dictionary, "");
    return to.open(new Plan(job, split ? table : null, files), means.cores());
  }

  /** The output is a witness too: it may show what a restored cluster no longer knows. */
  private Output checkHistory(Output out) throws IOException, InterruptedException {
    Map<Mark, String> held = out.heldMarks();
    if (held.isEmpty()) {
      return out;
    }
    // It is asked after the folders, so that it has every version that they do.
    Snapshot latest = coding.target().dictionary().get().latest();
    held.forEach(
        (mark, folder) -> {
          if (!mark.dictionary().equals(latest.mark().dictionary())) {
            throw PermacodeException.invalid(
                "%s holds codes of another dictionary of this name (identity %s, not %s)."
                        .formatted(folder, mark.dictionary(), latest.mark().dictionary())
                    + " Check --cluster, choose another --out, or replace all of it with a higher"
                    + " --revision and --overwrite.");
          } else if (!latest.accountsFor(mark)) {
            throw PermacodeException.invalid(
                "%s holds codes up to %d, of a version %d that does not lead to %s."
                        .formatted(folder, mark.size(), mark.version(), latest)
                    + " The cluster has been restored or copied, and could give those codes"
                    + " again. Put back its newest folders, or give that version up with"
                    + " 'permacode resume'.");
          }
        });
    return out;
  }

  private static Duration since(long startNanos) {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
