package dev.permacode.cli.commands;

import static java.util.stream.Collectors.joining;

import dev.permacode.cli.support.Exit;
import dev.permacode.formats.Source;
import dev.permacode.pipeline.counts.GroupName;
import dev.permacode.pipeline.counts.Unions;
import dev.permacode.pipeline.files.InputFile;
import dev.permacode.pipeline.files.Inputs;
import dev.permacode.pipeline.files.Provenance;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Print the exact size of the union of bitmap files. It needs no cluster.")
final class CountCommand extends CountingCommand {
  @Option(names = "--by-name", description = "Count files of the same name together.")
  boolean byName;

  record Total(long count, int files) {}

  /** The files' name without its ending, and the group that it stands for if that is text. */
  record Row(String name, @Nullable String group, long count) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    FileCommand.checkPaths(paths, null, "", null);
    try (Inputs inputs = Inputs.findOrNone(paths, "stdin", null, memory.spillFolder())) {
      Provenance provenance = checkedProvenance(inputs);
      provenance.originOfBitmaps(inputs.files());
      // A finished folder may have no groups, as a day may have no rows.
      if (!provenance.hasManifest()) {
        inputs.requireFiles(paths);
      }
      List<Source> files = inputs.files().stream().map(InputFile::source).toList();
      if (byName) {
        printByName(Unions.countByName(files));
      } else {
        long count = Unions.count(files);
        printer.print(new Total(count, files.size()), Long.toString(count));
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
