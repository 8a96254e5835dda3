package dev.permacode.cli.commands;

import static java.util.stream.Collectors.joining;

import dev.permacode.cli.support.Exit;
import dev.permacode.pipeline.counts.GroupName;
import dev.permacode.pipeline.counts.Unions;
import dev.permacode.pipeline.support.Progress;
import dev.permacode.pipeline.tasks.CountTask;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Print the exact size of the union of bitmap files. It needs no cluster.")
final class CountCommand extends CountingCommand {
  @Option(names = "--by-name", description = "Count files of the same name together.")
  boolean byName;

  /** The files' name without its ending, and the group that it stands for if that is text. */
  record Row(String name, @Nullable String group, long count) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    PathOptions.check(paths, null, "", null);
    try (var opened = input.open(paths, "stdin", null, memory.spillFolder())) {
      if (byName) {
        printByName(
            memory.pipeline().run(CountTask.byName(opened.selection(), merging()), Progress.NONE));
      } else {
        var total =
            memory.pipeline().run(CountTask.ofAll(opened.selection(), merging()), Progress.NONE);
        printer.print(total, Long.toString(total.count()));
      }
    }
    return Exit.DONE;
  }

  private void printByName(List<Unions.Named> counts) {
    if (printer.json || !counts.isEmpty()) {
      printer.print(
          counts.stream()
              .map(named -> new Row(named.stem(), GroupName.text(named.stem()), named.count()))
              .toList(),
          counts.stream()
              .map(named -> GroupName.label(named.stem()) + "\t" + named.count())
              .collect(joining("\n")));
    }
  }
}
