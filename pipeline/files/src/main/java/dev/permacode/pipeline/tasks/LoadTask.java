package dev.permacode.pipeline.tasks;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Load;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.LoadResult;
import dev.permacode.client.Mark;
import dev.permacode.client.Prepared;
import dev.permacode.client.Snapshot;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.PhaseLog;
import dev.permacode.formats.NewColumn;
import dev.permacode.pipeline.columns.Column;
import dev.permacode.pipeline.columns.Table;
import dev.permacode.pipeline.dataset.Inputs;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.NamedMark;
import dev.permacode.pipeline.dataset.Outlet;
import dev.permacode.pipeline.dataset.Output;
import dev.permacode.pipeline.dataset.OutputPlan;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.support.Background;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.StepListener;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One writer's run of a load: it reads its files, commits, and writes them with their codes.
 *
 * @param id null for a random one
 * @param split whether every part is given the same files, and takes its share of them
 * @param outlet null if no codes are wanted, as in a dry run
 */
public record LoadTask(
    Coding coding,
    @Nullable String id,
    Part part,
    boolean split,
    Terms terms,
    @Nullable Outlet outlet,
    Committer committer)
    implements Task<LoadTask.Result> {

  /**
   * When the job may commit.
   *
   * @param maxNew see {@link LoadOptions#withMaxNew}. It holds for each dictionary.
   * @param allowsEmpty whether it may have no files
   */
  public record Terms(Optional<Long> maxNew, boolean allowsEmpty, boolean isDryRun) {
    public static final Terms USUAL = new Terms(Optional.empty(), false, false);
  }

  /** Commits a load. A caller that must know whether a failure came after that wraps the call. */
  @FunctionalInterface
  public interface Committer {
    /** It must run {@code commit}, which returns the version. */
    void commit(String dictionary, String loadId, Parallel.Pending<Long> commit)
        throws IOException, InterruptedException;

    /**
     * A job's only load is about to be committed. A committer that will wait can put that to use.
     */
    default void expect(Load load) {}
  }

  /** This writer's rows of one column, and the version that its dictionary got, or would get. */
  public record Counts(
      String dictionary,
      @Nullable String column,
      long version,
      long rows,
      long nulls,
      @JsonProperty("new") long added,
      long size,
      long invalid) {
    /** With those of a later load of the same column. */
    public Counts plus(Counts later) {
      return new Counts(
          dictionary,
          column,
          later.version,
          rows + later.rows,
          nulls + later.nulls,
          added + later.added,
          later.size,
          invalid + later.invalid);
    }
  }

  /**
   * A finished run.
   *
   * @param replayed whether the id was committed before, or the same rows were in the output
   * @param invalidList the file that lists the invalid rows, if there is one
   * @param phases where the time went, in order
   */
  public record Result(
      String loadId,
      List<Counts> columns,
      int strikes,
      boolean replayed,
      @Nullable String invalidList,
      Map<String, Duration> phases) {}

  @Override
  public Result run(Means means) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Map<String, Duration> phases = new LinkedHashMap<>();
    LoadOptions options = options();
    Inputs inputs;
    // These begin only to tell the other parts of a refusal.
    try (PendingLoads unlisted = new PendingLoads(coding.targets(), options)) {
      inputs = unlisted.takingInput(this::listInputs);
    }
    try (PendingLoads loads =
        new PendingLoads(coding.targets(), options.withListing(split ? inputs.listing() : 0))) {
      List<List<Column>> columns =
          loads.takingInput(
              () ->
                  coding.open(
                      split ? inputs.share(part) : inputs,
                      i -> loads.kindOf(coding.targets().get(i))));
      List<Table> tables =
          outlet == null
              ? List.of()
              : loads.takingInput(() -> Table.of(columns, NewColumn.CODE, coding.layout()));
      // The coder stops writing before the output discards its drafts.
      try (Opened opened = new Opened();
          Coder coder =
              means.coderOf(coding.workOn(columns, tables, outlet != null && !outlet.isStream()))) {
        Map<String, Load> begun = loads.all();
        phases.put("prepare", since(startNanos));
        var _ =
            loads.takingInput(
                () -> {
                  // Opening the output is mostly waiting for its store.
                  try (Background reading = new Background(() -> coder.read(begun))) {
                    if (outlet != null) {
                      opened.output = open(outlet, tables, inputs, options.id(), means);
                      beginWriting(opened.output, coder);
                    }
                    reading.await();
                  }
                  return coder;
                });
        return terms.isDryRun()
            ? rehearse(loads, coder, means.progress(), phases)
            : commitAndWrite(loads, coder, means.progress(), opened.output, phases);
      }
    }
  }

  /** In place of a run: tells the other parts why this one can't take part, and throws that. */
  public Result refuse(PermacodeException why) throws IOException, InterruptedException {
    try (PendingLoads loads = new PendingLoads(coding.targets(), options())) {
      return loads.takingInput(
          () -> {
            throw why;
          });
    }
  }

  /** The output, once there is one. */
  private static final class Opened implements Closeable {
    @Nullable Output output;

    @Override
    public void close() throws IOException {
      if (output != null) {
        output.close();
      }
    }
  }

  private void beginWriting(Output out, Coder coder) throws IOException, InterruptedException {
    for (Target target : Target.onePerDictionary(coding.targets())) {
      checkHistory(out, target);
    }
    coder.beginWriting(out);
  }

  /** A dry run is a load of its own, so that it can't get in the way of the real one. */
  private LoadOptions options() {
    LoadOptions own =
        LoadOptions.defaults().withWantCodes(outlet != null).withReading(coding.reading());
    LoadOptions options =
        terms.isDryRun()
            ? own
            : own.withId(Objects.requireNonNullElse(id, own.id()))
                .withPart(part.index(), part.count());
    return terms.maxNew().map(options::withMaxNew).orElse(options);
  }

  private Result rehearse(
      PendingLoads loads, Coder coder, StepListener progress, Map<String, Duration> phases)
      throws IOException, InterruptedException {
    progress.show("Checking");
    Map<Load, Prepared> prepared = prepare(loads, coder);
    List<Counts> counts = new ArrayList<>();
    for (Target target : coding.targets()) {
      Prepared load = Objects.requireNonNull(prepared.get(loads.of(target)));
      counts.add(countsOf(coder, counts.size(), load.version(), load.added(), load.size()));
    }
    return new Result(Objects.toString(id, ""), counts, 0, false, null, phases);
  }

  private static Map<Load, Prepared> prepare(PendingLoads loads, Coder coder)
      throws IOException, InterruptedException {
    Map<Load, Prepared> prepared = new ConcurrentHashMap<>();
    Parallel.forEach(
        List.copyOf(loads.all().entrySet()),
        load ->
            prepared.put(load.getValue(), load.getValue().prepare(coder.crewOf(load.getKey()))));
    return prepared;
  }

  private Result commitAndWrite(
      PendingLoads loads,
      Coder coder,
      StepListener progress,
      @Nullable Output out,
      Map<String, Duration> phases)
      throws IOException, InterruptedException {
    progress.show(part.count() == 1 ? "Committing" : "Waiting for all parts, and the commit");
    SequencedMap<String, LoadResult> results =
        out == null ? commit(loads, coder) : out.commit(() -> commit(loads, coder));
    // The last one's phases include its wait for the others.
    phases.putAll(results.lastEntry().getValue().phases());
    List<Counts> counts = new ArrayList<>();
    List<NamedMark> origins = new ArrayList<>();
    for (Target target : coding.targets()) {
      LoadResult load = Objects.requireNonNull(results.get(target.name()));
      counts.add(countsOf(coder, counts.size(), load.version(), load.added(), load.size()));
      origins.add(new NamedMark(target.name(), load.mark()));
    }
    String invalidList = null;
    if (out != null) {
      long startNanos = System.nanoTime();
      invalidList = coder.writeCodes(out, origins);
      phases.put("write", since(startNanos));
      PhaseLog.ended("write");
    }
    boolean replayed =
        loads.all().values().stream().allMatch(Load::wasCommittedByAnother)
            || (out != null && out.isReplay());
    int strikes = results.values().stream().mapToInt(LoadResult::strikes).sum();
    return new Result(
        loads.of(coding.target()).id(), counts, strikes, replayed, invalidList, phases);
  }

  /** No commit can be undone, so several are all staged and checked before the first. */
  private SequencedMap<String, LoadResult> commit(PendingLoads loads, Coder coder)
      throws IOException, InterruptedException {
    if (loads.all().size() > 1) {
      var _ = prepare(loads, coder);
    } else {
      committer.expect(loads.of(coding.target()));
    }
    SequencedMap<String, LoadResult> results = new LinkedHashMap<>();
    for (var load : loads.all().entrySet()) {
      committer.commit(
          load.getKey(),
          load.getValue().id(),
          () -> {
            LoadResult result = load.getValue().commit(coder.crewOf(load.getKey()));
            results.put(load.getKey(), result);
            return result.version();
          });
    }
    return results;
  }

  private Counts countsOf(Coder coder, int index, long version, long added, long size) {
    Target target = coding.targets().get(index);
    Coder.RowCounts column = coder.countsOf(index);
    return new Counts(
        target.name(),
        target.column(),
        version,
        column.rows(),
        column.nulls(),
        added,
        size,
        column.invalid());
  }

  private Inputs listInputs() throws IOException, InterruptedException {
    Part reader = split ? Part.WHOLE : part;
    Inputs table =
        terms.allowsEmpty() ? coding.source().valuesOrNone(reader) : coding.source().values(reader);
    if (outlet != null) {
      outlet.checkApart(table);
    }
    return table;
  }

  private Output open(Outlet to, List<Table> tables, Inputs table, String loadId, Means means)
      throws IOException, InterruptedException {
    Dictionary dictionary = coding.target().dictionary().get();
    Job job = Job.load(dictionary, coding.target().column(), loadId, part, coding.options());
    List<OutputPlan.File> files = coding.plansOf(tables, "");
    return to.open(new OutputPlan(job, split ? table : null, files), means.cores());
  }

  /** The output is a witness too: it may show what a restored cluster no longer knows. */
  private void checkHistory(Output out, Target target) throws IOException, InterruptedException {
    Map<Mark, String> held = out.heldMarks(target.name(), target.dictionary().get().identity());
    if (held.isEmpty()) {
      return;
    }
    // It is asked after the folders, so that it has every version that they do.
    Snapshot latest = target.dictionary().get().latest();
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
  }

  private static Duration since(long startNanos) {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
