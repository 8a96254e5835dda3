package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import dev.permacode.cli.support.Exit;
import dev.permacode.cli.support.Invocation;
import dev.permacode.core.env.SystemScheduler;
import dev.permacode.pipeline.folders.manifest.Revision;
import dev.permacode.pipeline.folders.output.Forgetting;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Have an output forget files that were deleted, or an unfinished job.")
final class ForgetCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "PATH",
      description =
          "A file or folder that is wholly or partly deleted, or an unfinished run's note.")
  List<String> paths = new ArrayList<>();

  @Option(
      names = "--id",
      paramLabel = "ID",
      description =
          "An id whose files in PATH are deleted, or whose missing parts were all in the deleted PATH.")
  @Nullable String id;

  @Option(
      names = "--reopen",
      paramLabel = "N",
      description =
          "Let --revision N fill a forgotten folder again. Choose N above all that it had.")
  @Nullable Long reopenAt;

  @Mixin final SoleWriterOption soleWriter = new SoleWriterOption();
  @Mixin final Printer printer = new Printer();

  record Reopened(int folders) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    UsageException.check(!paths.contains(""), "A PATH is empty.");
    Forgetting forgetting = new Forgetting(new SystemScheduler(), soleWriter.isGiven);
    if (reopenAt == null) {
      forget(forgetting);
    } else {
      reopen(forgetting, reopenAt);
    }
    return Exit.DONE;
  }

  private void reopen(Forgetting forgetting, long revision) throws IOException {
    UsageException.check(id == null, "--reopen is for all ids, and takes no --id.");
    UsageException.check(
        revision >= 2 && revision <= Revision.MOST,
        "--reopen is a whole number from 2, of at most 15 digits.");
    int folders = 0;
    for (String path : paths) {
      folders += forgetting.reopen(Invocation.current().location(path), revision);
    }
    printer.print(new Reopened(folders), "Reopened %s.".formatted(counted(folders, "folder")));
  }

  private void forget(Forgetting forgetting) throws IOException, InterruptedException {
    List<Location> locations = paths.stream().map(Invocation.current()::location).toList();
    Forgetting.Result result = forgetting.all(locations, id);
    printer.print(
        result,
        "Forgot %s%s and %s."
                .formatted(
                    counted(result.files(), "missing file"),
                    result.parts() == 0 ? "" : ", " + counted(result.parts(), "missing part"),
                    counted(result.claims(), "unfinished run"))
            + (result.closed() == 0
                ? ""
                : " No run can write to %s until you give forget --reopen N."
                    .formatted(counted(result.closed(), "emptied folder"))));
  }
}
