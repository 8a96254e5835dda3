package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import dev.permacode.client.Permacode;
import dev.permacode.pipeline.tasks.DecodeTask;
import java.io.IOException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Write the strings that a column of codes, or a bitmap, stands for.")
final class DecodeCommand extends FileCommand {
  @Mixin final VersionOption version = new VersionOption();

  @Option(names = "--values-only", description = "Write only the column of values.")
  boolean valuesOnly;

  @Option(names = "--exact", description = "The same as --as-is.")
  boolean exact;

  @Option(names = "--assume-same", description = "Take codes that no mark vouches for.")
  boolean assumeSame;

  enum Ending {
    TXT,
    CSV,
    PARQUET
  }

  @Option(
      names = "--to",
      paramLabel = "txt|csv|parquet",
      description = "What a bitmap's strings are written as. Default: txt.")
  @Nullable Ending to;

  record Report(String dictionary, long version, long rows) {}

  @Override
  void checkUsage() {
    super.checkUsage();
    output.require();
  }

  @Override
  void run(Permacode permacode) throws IOException, InterruptedException {
    DecodeTask.Result result =
        runTask(
            permacode,
            "stdin",
            (selection, target, progress) ->
                new DecodeTask(
                    selection,
                    target,
                    framing.toReadCodes(exact),
                    assumeSame,
                    version::of,
                    layout(valuesOnly),
                    to == null ? null : to.name().toLowerCase(Locale.ROOT),
                    output.outlet(printer, progress)));
    printer.print(
        new Report(name, result.version(), result.rows()),
        "Decoded %s at version %d of %s."
            .formatted(counted(result.rows(), "row"), result.version(), name));
  }
}
