package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Times;
import dev.permacode.client.LoadOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.formats.Input.Layout;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.pipeline.tasks.Coding;
import dev.permacode.pipeline.tasks.LoadTask;
import dev.permacode.pipeline.worker.CommandsNote;
import dev.permacode.pipeline.worker.OwnFilesLoad;
import dev.permacode.pipeline.worker.Workers;
import dev.permacode.store.Location;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Give codes to a column's new strings, as one new version.")
final class LoadCommand extends CodingCommand {
  private static final Duration FOR_OTHER_PARTS_TO_START = Duration.ofSeconds(5);

  @Option(names = "--part", paramLabel = "I/N", description = "Be writer I, from 0, of N.")
  @Nullable Part givenPart;

  @Option(names = "--split", description = "Read only this writer's share of the files.")
  boolean split;

  @Option(names = "--dry-run", description = "Report the counts, and commit and write nothing.")
  boolean dryRun;

  @Option(
      names = "--max-new",
      paramLabel = "N",
      converter = RuleOptions.Limits.class,
      description = "Insist on up to N new strings in each dictionary, and refuse more.")
  @Nullable Long maxNew;

  @Option(names = "--allow-empty", description = "Commit a version for a folder with no files.")
  boolean allowEmpty;

  @Option(
      names = "--own-files",
      description = "With --on-workers: each worker has files of its own.")
  boolean ownFiles;

  @Option(
      names = "--expect-workers",
      paramLabel = "N",
      description = "With --own-files: how many workers must take part.")
  int expectedWorkers;

  @Mixin final KeptColumns kept = new KeptColumns();
  @Mixin final ChangedSourceOption source = new ChangedSourceOption();

  @Mixin final ReadingOptions values = new ReadingOptions();

  record Report(
      String dictionary,
      String loadId,
      long version,
      long rows,
      long nulls,
      @JsonProperty("new") long added,
      long size,
      Map<String, Double> seconds,
      int strikes,
      boolean replayed,
      long invalid,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<LoadTask.Counts> also,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean dryRun) {}

  private final Exit exit;
  private final long startNanos = System.nanoTime();
  private Duration beforeTask = Duration.ZERO;
  private boolean commitAsked;
  private CommandsNote note = CommandsNote.NONE;

  /** The other parts must hear of it, and so the cluster. */
  private @Nullable PermacodeException refusalOfOutput;

  LoadCommand(Exit exit) {
    this.exit = exit;
  }

  @Override
  void checkUsage() {
    super.checkUsage();
    source.checkUsage(output);

    UsageException.check(
        ownFiles ? onWorkers.isGiven && expectedWorkers > 0 : expectedWorkers == 0,
        "--on-workers, --own-files and --expect-workers N go together, with N from 1.");
    UsageException.check(
        !onWorkers.isGiven || givenPart == null, "--on-workers takes the place of --part.");
    UsageException.check(
        !(ownFiles && dryRun),
        "--own-files takes no --dry-run, since no worker could count the strings that they share.");
    var _ = output.requestOf(givenId, Part.WHOLE, List.of());
    UsageException.check(
        givenPart == null || givenId != null, "--part needs --id, the same for every writer.");
    UsageException.check(!split || givenPart != null, "--split needs --part I/N.");
    UsageException.check(
        !split || !paths.contains(PathOptions.STANDARD_STREAM),
        "--split can't share out standard input.");
    if (kept.layout() != Layout.WHOLE_TABLE
        || output.append
        || (output.revision != null && givenId == null)
        || output.isGiven()) {
      output.require();
    }
  }

  @Override
  Closeable beginOutput() throws IOException {
    Location out = output.folder();
    if (ownFiles && out != null) {
      note =
          CommandsNote.leave(
              out,
              output.requestOf(givenId, Part.WHOLE, paths)::withPart,
              output.locationsOf(paths));
    }
    try {
      return dryRun || ownFiles ? note : output.begin(givenId, part(), paths);
    } catch (PermacodeException e) {
      if (part().count() == 1) {
        throw e;
      }
      refusalOfOutput = e;
      return note;
    }
  }

  private Part part() {
    return Objects.requireNonNullElse(givenPart, Part.WHOLE);
  }

  @Override
  void run(Permacode permacode) throws IOException, InterruptedException {
    try {
      if (output.isTable()) {
        loadTable(permacode);
      } else {
        print(load(permacode));
      }
    } catch (PermacodeException e) {
      // Without the cluster's word, an earlier run of this id may be what committed.
      if (givenId != null
          && !commitAsked
          && !dryRun
          && (e.kind() == Kind.UNAVAILABLE || e.kind() == Kind.OUTCOME_UNKNOWN)) {
        exit.loadMayCommit(retryOf(givenId));
      }
      // Exit adds the advice, in the command line's terms.
      throw e.kind() == Kind.OUTCOME_UNKNOWN && e.getCause() instanceof PermacodeException cause
          ? cause
          : e;
    }
  }

  private LoadTask.Terms terms() {
    return new LoadTask.Terms(Optional.ofNullable(maxNew), allowEmpty, dryRun);
  }

  private void loadTable(Permacode permacode) throws IOException, InterruptedException {
    // A follower settles its own loads, by its next round.
    LoadTask.Committer committer = tables.follow ? (_, _, commit) -> commit.get() : this::commit;
    onTables(permacode)
        .assumeSame(source.assumeSame)
        .dryRun(dryRun)
        .code(
            "load",
            paths.getFirst(),
            () -> targets(permacode),
            values.reading(),
            kept.dropValues,
            (files, targets, outlet) ->
                new LoadTask(
                    coding(files, targets, values, kept.layout()),
                    null,
                    Part.WHOLE,
                    false,
                    terms(),
                    outlet,
                    committer),
            this::totalsOf);
  }

  private TableCommands.Counts totalsOf(List<LoadTask.Result> steps) {
    List<LoadTask.Counts> columns =
        totalsByColumn(
            steps.stream().map(LoadTask.Result::columns).toList(), LoadTask.Counts::plus);
    String subject = dryRun ? "Nothing is committed. The first load would be" : "Loaded as";
    Map<String, Double> phases = new LinkedHashMap<>();
    for (LoadTask.Result step : steps) {
      step.phases().forEach((phase, time) -> phases.merge(phase, Times.seconds(time), Double::sum));
    }
    return new TableCommands.Counts(
        columns,
        columns.stream()
            .map(
                it ->
                    labelOf(it.column())
                        + subject
                        + " "
                        + wordsOf(it)
                        + "."
                        + noteOnInvalid(it.invalid(), null))
            .toList(),
        phases);
  }

  private static String wordsOf(LoadTask.Counts counts) {
    return "%s: %s, %,d null, %s, %,d in all"
        .formatted(
            versionOf(counts.dictionary(), counts.version()),
            counted(counts.rows(), "row"),
            counts.nulls(),
            counted(counts.added(), "new string"),
            counts.size());
  }

  private LoadTask.Result load(Permacode permacode) throws IOException, InterruptedException {
    Part part = part();
    String id = givenId == null ? null : output.revisionOf(givenId).loadId();
    LoadTask.Terms terms = terms();
    if (refusalOfOutput != null && !othersHaveBegun(permacode, id)) {
      throw refusalOfOutput;
    } else if (refusalOfOutput != null) {
      Coding nothing = coding(Selection.of(), targets(permacode), values, kept.layout());
      return new LoadTask(nothing, id, part, split, terms, null, this::commit)
          .refuse(refusalOfOutput);
    }
    return runTask(
        permacode,
        part.count() == 1 ? "stdin" : "stdin-" + part.index(),
        (selection, targets, progress) -> {
          beforeTask = Times.since(startNanos);
          Coding coding = coding(selection, targets, values, kept.layout());
          if (ownFiles) {
            return new OwnFilesLoad(
                Workers.of(permacode),
                expectedWorkers,
                coding,
                id == null ? LoadOptions.defaults().id() : id,
                terms,
                output.folder(),
                output.requestOf(givenId, Part.WHOLE, paths)::withPart,
                note,
                this::commit);
          }
          return new LoadTask(
              coding,
              id,
              part,
              split,
              terms,
              output.isGiven() && !dryRun ? output.outlet(printer, progress) : null,
              this::commit);
        });
  }

  /** A refusal that no part waits for would stay, and meet the first part of the job's rerun. */
  private static boolean othersHaveBegun(Permacode permacode, @Nullable String id)
      throws InterruptedException {
    Deadline deadline = new Deadline(permacode.context().scheduler(), FOR_OTHER_PARTS_TO_START);
    try {
      do {
        if (permacode.status().loads().stream().anyMatch(load -> load.loadId().equals(id))) {
          return true;
        }
        Thread.sleep(FOR_OTHER_PARTS_TO_START.dividedBy(5));
      } while (!deadline.passed());
    } catch (PermacodeException othersWillTimeOut) {
      // The output's failure is the one to report.
    }
    return false;
  }

  private void commit(String dictionary, String loadId, Parallel.Pending<Long> commit)
      throws IOException, InterruptedException {
    exit.loadMayCommit(retryOf(loadId));
    commitAsked = true;
    try {
      long version = commit.get();
      exit.loadCommitted(
          retryOf(loadId),
          also.namesAnotherThan(name) ? versionOf(dictionary, version) : "version " + version);
    } catch (PermacodeException e) {
      if (e.kind() != Kind.OUTCOME_UNKNOWN) {
        exit.loadRefused();
      }
      throw e;
    }
  }

  /** In a folder, a run with an id would not be the retry of one with none. */
  private String retryOf(String loadId) {
    if (givenId == null && (output.isFolder() || output.isTable())) {
      return "Run the same command again";
    }
    return "Run it again with --id "
        + Objects.requireNonNullElse(givenId, loadId)
        + (givenId == null || output.revision == null ? "" : " --revision " + output.revision);
  }

  private void print(LoadTask.Result run) {
    LoadTask.Counts result = run.columns().getFirst();
    Map<String, Duration> phases = new LinkedHashMap<>(run.phases());
    phases.merge("prepare", beforeTask, Duration::plus);
    Map<String, Double> seconds = new LinkedHashMap<>();
    phases.forEach((phase, time) -> seconds.put(phase, Times.seconds(time)));
    double total = Times.seconds(Times.since(startNanos));
    seconds.put("total", total);
    printer.print(
        new Report(
            name,
            run.loadId(),
            result.version(),
            result.rows(),
            result.nulls(),
            result.added(),
            result.size(),
            seconds,
            run.strikes(),
            run.replayed(),
            result.invalid(),
            run.columns().stream().skip(1).toList(),
            dryRun),
        run.columns().stream()
                .map(each -> summaryOf(each, run, total))
                .collect(Collectors.joining("\n"))
            + noteOf(run.replayed()));
  }

  private String summaryOf(LoadTask.Counts counts, LoadTask.Result run, double seconds) {
    return "%s%s %s (%.1f s).%s"
        .formatted(
            labelOf(counts.column()),
            dryRun ? "Nothing is committed. The load would be" : "Load " + run.loadId() + " is",
            wordsOf(counts),
            seconds,
            noteOnInvalid(counts.invalid(), run.invalidList()));
  }
}
