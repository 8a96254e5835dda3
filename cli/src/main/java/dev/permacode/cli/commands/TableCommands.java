package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.permacode.cli.support.Invocation;
import dev.permacode.cli.support.ProgressLine;
import dev.permacode.cli.support.Terminal;
import dev.permacode.cli.support.Times;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.ValueKind;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.parquet.BitmapTableWriter;
import dev.permacode.iceberg.catalog.Catalogs;
import dev.permacode.iceberg.catalog.TableName;
import dev.permacode.iceberg.commands.BitmapSets;
import dev.permacode.iceberg.commands.BitmapView;
import dev.permacode.iceberg.commands.ExportView;
import dev.permacode.iceberg.commands.Since;
import dev.permacode.iceberg.commands.TableCoding;
import dev.permacode.iceberg.commands.TableRun;
import dev.permacode.iceberg.mirror.Mirror;
import dev.permacode.iceberg.mirror.SourceSnapshot;
import dev.permacode.iceberg.mirror.TableRefusal;
import dev.permacode.pipeline.counts.Merging;
import dev.permacode.pipeline.counts.Question;
import dev.permacode.pipeline.dataset.DatasetSource;
import dev.permacode.pipeline.dataset.Job;
import dev.permacode.pipeline.dataset.Outlet;
import dev.permacode.pipeline.dataset.TableStores;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.pipeline.tasks.Target;
import dev.permacode.pipeline.tasks.Task;
import dev.permacode.pipeline.worker.Workers;
import dev.permacode.store.Locations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the commands that name Iceberg tables. Only those have Iceberg's module on their class path,
 * so no other class of this one may have a field or a method with its types.
 */
final class TableCommands {
  private static final long USUAL_STEP_BYTES = 32L << 30;

  /** What doesn't fit in memory goes to the spill folder, so a step is kept in proportion. */
  private static final int STEP_BYTES_FOR_A_BYTE_OF_HEAP = 16;

  /** What one round did: its counts for JSON, and its lines for people. */
  record Counts(Object json, List<String> lines, Map<String, Double> phases) {
    Counts(Object json, List<String> lines) {
      this(json, lines, Map.of());
    }
  }

  /** Sums up the results of a round's tasks. */
  @FunctionalInterface
  interface Totals<R> {
    Counts of(List<R> results);
  }

  /** Makes a command's task for some of a table's files. */
  @FunctionalInterface
  interface StepTasks<R> {
    Task<R> of(DatasetSource files, List<Target> targets, @Nullable Outlet outlet);
  }

  private record Report(
      @JsonUnwrapped TableRun.Report table,
      Object counts,
      double seconds,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Double> phases,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean dryRun) {}

  private record Round(TableRun.Report table, Counts counts) {}

  private final Invocation invocation = Invocation.current();
  private final TableOptions options;
  private final MemoryOptions memory;
  private final Printer printer;
  private final TableName target;
  private Since since = Since.UNSAID;
  private boolean assumeSame;
  private boolean allowsMisses;
  private boolean dryRun;
  private @Nullable Permacode workersOf;

  TableCommands(TableOptions options, MemoryOptions memory, Printer printer, OutputOptions output) {
    this.options = options;
    this.memory = memory;
    this.printer = printer;
    target = TableName.parse(Objects.requireNonNull(output.out));
  }

  TableCommands since(@Nullable String text) {
    since = text == null ? Since.UNSAID : Since.parse(text);
    return this;
  }

  TableCommands assumeSame(boolean given) {
    assumeSame = given;
    return this;
  }

  TableCommands allowsMisses(boolean given) {
    allowsMisses = given;
    return this;
  }

  TableCommands dryRun(boolean given) {
    dryRun = given;
    return this;
  }

  /** With null, this process moves the rows. */
  TableCommands onWorkersOf(@Nullable Permacode cluster) {
    workersOf = cluster;
    return this;
  }

  /**
   * Loads, encodes or decodes.
   *
   * @param targets are looked up afresh for each round
   * @param reading the options that change which codes are written
   */
  <R> void code(
      String command,
      String source,
      Supplier<List<Target>> targets,
      Reading reading,
      boolean dropsValues,
      StepTasks<R> tasks,
      Totals<R> totals)
      throws IOException, InterruptedException {
    TableName from = sourceNamed(source);
    TableCoding.Work work = TableCoding.Work.valueOf(command.toUpperCase(Locale.ROOT));
    String read =
        (reading.kind() == ValueKind.BYTES ? "" : "as " + reading.kind())
            + (reading.nulls().isEmpty()
                ? ""
                : " nulls " + Job.digest(List.copyOf(new TreeSet<>(reading.nulls()))));
    repeat(
        run -> {
          TableCoding<R> coding =
              new TableCoding<>(run, work, from, targets.get(), read, dropsValues, tasks::of);
          TableRun.Report report = dryRun ? coding.rehearse() : coding.run();
          return new Round(report, totals.of(coding.results()));
        });
  }

  void makeBitmaps(
      String source, @Nullable String column, List<String> by, ReadOptions read, Merging merging)
      throws IOException, InterruptedException {
    BitmapView.Request request =
        new BitmapView.Request(sourceNamed(source), column, by, read, merging);
    repeat(
        run -> {
          BitmapView.Outcome made = BitmapView.run(run, request);
          return new Round(
              made.table(),
              new Counts(
                  made.counts(),
                  made.table().filesMade() == 0
                      ? List.of()
                      : List.of(BitmapCommand.summaryOf(made.counts()))));
        });
  }

  void export(Supplier<Dictionary> dictionaries) throws IOException, InterruptedException {
    repeat(
        run -> {
          Dictionary dictionary = dictionaries.get();
          ExportView.Outcome made = ExportView.run(run, dictionary);
          return new Round(
              made.table(),
              new Counts(
                  new ExportCommand.Report(
                      dictionary.name(), made.version(), made.rows(), made.table().filesMade()),
                  List.of(
                      "Wrote %s, for version %d of %s."
                          .formatted(
                              counted(made.rows(), "string"), made.version(), dictionary.name()))));
        });
  }

  private TableName sourceNamed(String text) {
    TableName source = TableName.parse(text);
    UsageException.check(
        !source.equals(target),
        "--out must be another table than the source, which is never changed.");
    return source;
  }

  private void repeat(Parallel.Mapping<TableRun, Round> round)
      throws IOException, InterruptedException {
    try (Catalogs catalogs = catalogsOf(options.catalogs, invocation)) {
      if (!options.follow) {
        var _ = runOnce(catalogs, round);
        return;
      }
      new Follower(options, invocation.caller())
          .follow(
              () -> {
                try {
                  TableRun.Report done = runOnce(catalogs, round);
                  return new Follower.Progress(
                      done.filesMade(),
                      Optional.ofNullable(done.source()).map(SourceSnapshot::time));
                } catch (PermacodeException | UncheckedIOException failure) {
                  // Its connections may have died, or its token expired.
                  catalogs.close();
                  throw failure;
                }
              });
    }
  }

  private TableRun.Report runOnce(Catalogs catalogs, Parallel.Mapping<TableRun, Round> round)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long stepBytes =
        options.stepBytes != null
            ? options.stepBytes
            : Math.min(
                USUAL_STEP_BYTES, Runtime.getRuntime().maxMemory() * STEP_BYTES_FOR_A_BYTE_OF_HEAP);
    Round done;
    try (ProgressLine progress = new ProgressLine()) {
      TableRun run =
          new TableRun(
              catalogs,
              target,
              since,
              new Mirror.Options(
                  stepBytes,
                  options.rebuild,
                  Set.copyOf(options.restate),
                  Set.copyOf(options.mayEmpty)),
              assumeSame,
              allowsMisses,
              memory.pipeline(),
              memory.spillFolder(),
              progress,
              workersOf == null ? null : Workers.of(workersOf));
      done = TableRefusal.explaining(() -> round.apply(run));
    }
    if (done.table.changed() || !options.follow) {
      print(done, Times.seconds(Times.since(startNanos)));
    }
    return done.table;
  }

  private void print(Round round, double seconds) {
    TableRun.Report table = round.table;
    String source = table.source() == null ? "" : " with " + table.source();
    String outcome =
        !table.changed()
            ? "%s is up to date%s (%.1f s).".formatted(target, source, seconds)
            : (dryRun
                    ? "Nothing is written. %s would be brought up to date%s: %s to write, %,d to remove (%.1f s)."
                    : "Brought %s up to date%s: %s written, %,d removed (%.1f s).")
                .formatted(
                    target,
                    source,
                    counted(table.filesMade(), "file"),
                    table.filesRemoved(),
                    seconds);
    List<String> kept =
        table.partitionsKept() == 0
            ? List.of()
            : List.of(
                "Kept files that are not from that snapshot in %s."
                    .formatted(counted(table.partitionsKept(), "older partition")));
    printer.print(
        new Report(table, round.counts.json, seconds, round.counts.phases, dryRun),
        Stream.of(round.counts.lines, List.of(outcome), kept)
            .flatMap(List::stream)
            .collect(Collectors.joining("\n")));
    for (String warning : table.warnings()) {
      invocation.caller().messages().println("permacode: " + Terminal.message(warning));
    }
    if (table.filesOfOthers() > 0) {
      invocation
          .caller()
          .messages()
          .println(
              "permacode: %s that another program wrote into %s had to be made again. Compact only the source."
                  .formatted(
                      counted(table.filesOfOthers(), "file"), Terminal.message(target.toString())));
    }
  }

  private static Catalogs catalogsOf(CatalogsOption option, Invocation invocation) {
    return new Catalogs(option.file, invocation.environment(), invocation.folder());
  }

  /** For a worker. It loads none of Iceberg's classes until a job needs them. */
  static TableStores.Store storeOf(String table, CatalogsOption option, Invocation invocation) {
    return catalogsOf(option, invocation).open(table);
  }

  /** A result, with the snapshots of the events that it is from. */
  record Sourced<R>(R result, List<Source> sources) {}

  record Source(String table, String snapshot, Instant time, @JsonIgnore String words) {}

  /** Runs a task on the sets in some tables of bitmaps. */
  static <R> Sourced<R> readSets(
      CatalogsOption option,
      MemoryOptions memory,
      List<String> tables,
      @Nullable String column,
      List<String> by,
      Question question,
      boolean needsEveryPeriod,
      Merging merging,
      Parallel.Mapping<DatasetSource, R> task)
      throws IOException, InterruptedException {
    UsageException.check(
        tables.stream().allMatch(Locations::namesATable),
        "Give only tables as PATHs, or only files and folders.");
    List<TableName> names = tables.stream().map(TableName::parse).distinct().toList();
    String bitmaps = Objects.requireNonNullElse(column, BitmapTableWriter.COLUMN);
    try (Catalogs catalogs = catalogsOf(option, Invocation.current())) {
      return TableRefusal.explaining(
          () -> {
            try (BitmapSets sets =
                BitmapSets.open(
                    catalogs,
                    names,
                    bitmaps,
                    by,
                    question,
                    needsEveryPeriod,
                    merging,
                    memory.spillFolder())) {
              return new Sourced<>(
                  sets.files().reading(() -> task.apply(sets.files())),
                  sets.sources().stream()
                      .map(it -> new Source(it.table(), it.snapshot(), it.time(), it.toString()))
                      .toList());
            }
          });
    }
  }
}
