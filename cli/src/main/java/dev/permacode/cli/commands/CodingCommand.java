package dev.permacode.cli.commands;

import dev.permacode.client.Permacode;
import dev.permacode.pipeline.folders.input.Selection;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.pipeline.tasks.Coder;
import dev.permacode.pipeline.worker.Workers;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that takes several columns in one pass, and can have workers move the rows. */
abstract class CodingCommand extends FileCommand {
  @Mixin final WorkersOption onWorkers = new WorkersOption();
  @Mixin final AlsoOption also = new AlsoOption();
  @Mixin final TableOptions tables = new TableOptions();

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "Let a table's partitions before this only gain rows, such as 20d or 2026-01-31.")
  @Nullable String since;

  @Override
  List<AlsoOption.Also> also() {
    return also.columns;
  }

  @Override
  void checkUsage() {
    super.checkUsage();
    onWorkers.checkUsage(paths.contains(PathOptions.STANDARD_STREAM) || output.isStandardOutput());
    also.checkUsage(column);
    if (output.isTable()) {
      tables.checkUsage(paths);
    } else {
      tables.checkUnused(since != null);
      UsageException.check(
          readsSetsOfTables() || !TableOptions.areAmong(paths),
          "A table is written to another table. Give one as --out, such as iceberg://lake/ads.coded.");
    }
  }

  /** Whether it can write a set from tables of bitmaps to a folder. */
  boolean readsSetsOfTables() {
    return false;
  }

  TableCommands onTables(Permacode permacode) {
    return new TableCommands(tables, memory, printer, output)
        .since(since)
        .onWorkersOf(onWorkers.isGiven ? permacode : null);
  }

  @Override
  Coder.Maker codersFor(Permacode permacode, Selection files) {
    return onWorkers.isGiven
        ? Workers.of(permacode).sharing(files.paths(), output.folder())
        : super.codersFor(permacode, files);
  }

  /** Given each step's counts for each column. */
  static <C> List<C> totalsByColumn(List<List<C>> steps, BinaryOperator<C> plus) {
    return steps.stream()
        .reduce(
            (sum, next) ->
                IntStream.range(0, sum.size())
                    .mapToObj(i -> plus.apply(sum.get(i), next.get(i)))
                    .toList())
        .orElse(List.of());
  }
}
