package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.ProgressLine;
import dev.permacode.client.Permacode;
import dev.permacode.formats.Columns;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.formats.parquet.BitmapTableWriter;
import dev.permacode.pipeline.counts.Merging;
import dev.permacode.pipeline.counts.Question;
import dev.permacode.pipeline.counts.Synonyms;
import dev.permacode.pipeline.dataset.Outlet;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.pipeline.tasks.BitmapTask;
import dev.permacode.pipeline.worker.Workers;
import dev.permacode.pipeline.worker.WorkersBitmaps;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description =
        "Write a bitmap of codes for each group of rows, or roll tables of bitmaps up. Only --on-workers needs a cluster.")
final class BitmapCommand extends CountingCommand {
  @Option(
      names = "--column",
      paramLabel = "C_code",
      description = "The codes. Needed if there are several columns.")
  @Nullable String column;

  @Option(
      names = "--by",
      paramLabel = "G",
      description = "The column that names the groups. With --table, give any number.")
  List<String> by = new ArrayList<>();

  @Option(names = "--table", description = "Write a Parquet table, and not a file for each group.")
  boolean table;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "roaring (portable, 64-bit; the default), doris, starrocks or clickhouse.")
  BitmapFormat format = BitmapFormat.ROARING;

  @Option(names = "--input-format", paramLabel = "ENDING", description = PathOptions.FORMAT_HELP)
  @Nullable String inputFormat;

  @Option(names = "--exact", description = "--as-is and --as bytes.")
  boolean exact;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description = "For an iceberg:// table: let older bitmaps only gain. Such as 20d, or all.")
  @Nullable String since;

  @Mixin final TableOptions tables = new TableOptions();
  @Mixin final FramingOptions framing = new FramingOptions();
  @Mixin final OutputOptions output = new OutputOptions();
  @Mixin final WorkersOption onWorkers = new WorkersOption();
  @Mixin final ConnectionOptions cluster = new ConnectionOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    PathOptions.check(paths, column, "--input-format", inputFormat);
    output.require();
    if (output.isTable()) {
      tables.checkUsage(paths);
      UsageException.check(
          since != null,
          "Say with --since how far back deletes may reach the bitmaps, such as 20d. It must be well within the source's retention.");
      table = true;
    } else {
      tables.checkUnused(since != null);
      UsageException.check(
          !TableOptions.areAmong(paths),
          "A table's bitmaps are written to another table. Give one as --out, such as iceberg://lake/ads.users.");
    }
    onWorkers.checkUsage(paths.contains(PathOptions.STANDARD_STREAM));
    UsageException.check(
        (by.isEmpty() && !table) || !output.isStandardOutput(),
        "With --by or --table, --out must be a folder.");
    UsageException.check(table || by.size() < 2, "To group by several columns, add --table.");
    UsageException.check(
        !table || format == BitmapFormat.ROARING,
        "A table holds portable Roaring. Leave out --format.");
    if (table) {
      checkColumnsOfTable();
    }
    Merging merging =
        synonyms.merging(
            assumeSame, exact ? Synonyms.BYTES : Synonyms.UNSAID, by, Question.EVERY_ROW);
    ReadOptions options = framing.toReadCodes(exact);
    if (output.isTable()) {
      try (Permacode permacode =
          onWorkers.isGiven ? cluster.connect(cluster.clientOptions()) : null) {
        new TableCommands(tables, memory, printer, output)
            .since(since)
            .assumeSame(assumeSame)
            .onWorkersOf(permacode)
            .makeBitmaps(paths.getFirst(), column, by, options, merging);
      }
      return Exit.DONE;
    }
    BitmapTask.Result report;
    try (Closeable _ = output.begin(null, Part.WHOLE, paths);
        Permacode permacode = onWorkers.isGiven ? cluster.connect(cluster.clientOptions()) : null;
        var opened = input.open(paths, "stdin", inputFormat, memory.spillFolder());
        ProgressLine progress = new ProgressLine()) {
      Outlet outlet = output.outlet(printer, progress);
      report =
          memory
              .pipeline()
              .run(
                  new BitmapTask(
                      output.asReader(opened.selection()),
                      column,
                      by,
                      options,
                      merging,
                      table ? null : format,
                      outlet,
                      permacode == null
                          ? null
                          : new WorkersBitmaps(Workers.of(permacode), opened.selection())),
                  progress);
    }
    printer.print(report, summaryOf(report));
    return Exit.DONE;
  }

  static String summaryOf(BitmapTask.Result report) {
    return "Wrote %s from %s, of which %,d had no code."
        .formatted(
            counted(report.groups(), "bitmap"), counted(report.rows(), "row"), report.nulls());
  }

  private void checkColumnsOfTable() {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    names.add(BitmapTableWriter.COLUMN);
    for (String name : by) {
      UsageException.check(
          names.add(name), "The table would have two columns named " + Columns.show(name) + ".");
    }
  }
}
