package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Invocation;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.pipeline.folders.output.Adoption;
import dev.permacode.pipeline.support.UsageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(description = "Let this release write into an output folder of 0.4.0 or earlier.")
final class AdoptCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "DIR",
      description = "An earlier --out, or a folder above several. Nothing may be writing to it.")
  List<String> folders = new ArrayList<>();

  @Mixin final SoleWriterOption soleWriter = new SoleWriterOption();
  @Mixin final Printer printer = new Printer();

  @Override
  public Integer call() throws IOException {
    UsageException.check(!folders.contains(""), "A DIR is empty.");
    int adopted = 0;
    long revision = 1;
    for (String folder : folders) {
      Adoption.Result result =
          Adoption.adopt(
              Invocation.current().location(folder), new SystemScheduler(), soleWriter.isGiven);
      adopted += result.folders();
      revision = Math.max(revision, result.revision());
    }
    printer.print(
        new Adoption.Result(adopted, revision),
        "Adopted %s.%s"
            .formatted(
                counted(adopted, "folder"),
                revision == 1 ? "" : " Those that were restated or forgotten are at revision 2."));
    return Exit.DONE;
  }
}
