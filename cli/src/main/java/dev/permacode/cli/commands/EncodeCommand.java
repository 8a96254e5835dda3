package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import dev.permacode.client.Permacode;
import dev.permacode.pipeline.tasks.EncodeTask;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Write a column's codes, and add nothing to the dictionary.")
final class EncodeCommand extends FileCommand {
  enum Missing {
    ERROR,
    NULL
  }

  @Mixin final VersionOption version = new VersionOption();
  @Mixin final ReadingOptions values = new ReadingOptions();

  @Option(names = "--codes-only", description = "Write only the column of codes.")
  boolean codesOnly;

  @Option(
      names = "--missing",
      paramLabel = "error|null",
      description = "What a value gives that is invalid or has no code. Default: error.")
  Missing missing = Missing.ERROR;

  record Report(
      String dictionary,
      long version,
      long rows,
      long nulls,
      long missing,
      boolean replayed,
      long invalid) {}

  @Override
  void checkUsage() {
    super.checkUsage();
    output.require();
  }

  @Override
  void run(Permacode permacode) throws IOException, InterruptedException {
    EncodeTask.Result result =
        runTask(
            permacode,
            "stdin",
            (selection, target, progress) ->
                new EncodeTask(
                    coding(selection, target, values, codesOnly),
                    version::of,
                    missing == Missing.NULL,
                    output.outlet(printer, progress)));
    printer.print(
        new Report(
            name,
            result.version(),
            result.rows(),
            result.nulls(),
            result.misses(),
            result.replayed(),
            result.invalid()),
        "Encoded %s at version %d of %s: %,d null, %,d missing.%s%s"
            .formatted(
                counted(result.rows(), "row"),
                result.version(),
                name,
                result.nulls(),
                result.misses(),
                noteOnInvalid(result.invalid(), result.invalidList()),
                noteOf(result.replayed())));
  }
}
