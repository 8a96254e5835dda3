package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import dev.permacode.client.Permacode;
import dev.permacode.formats.Input.Layout;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.pipeline.tasks.MarkBitmapsTask;
import dev.permacode.pipeline.tasks.MarkTask;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "Check every row's code against its value, and copy the files with a fresh mark.")
final class MarkCommand extends FileCommand {
  @Mixin final ReadingOptions values = new ReadingOptions();

  @Option(names = "--code-column", paramLabel = "NAME", description = "Default: C_code.")
  @Nullable String codeColumn;

  @Option(
      names = "--assume-same",
      description =
          "Mark bitmaps or tables of them, which have no values to check: you vouch that their codes are DICT's, as after an import.")
  boolean assumeSame;

  record Report(String dictionary, long version, long rows, String mark) {}

  @Override
  void checkUsage() {
    super.checkUsage();
    UsageException.check(
        assumeSame ? column == null && codeColumn == null : column != null,
        "Name the column of values, with --column C. For bitmaps, give --assume-same instead.");
    UsageException.check(
        framing.skipRows == 0, "mark copies whole files, so it takes no --skip-rows.");
    output.require();
  }

  @Override
  void run(Permacode permacode) throws IOException, InterruptedException {
    // Each value has its code beside it, which shows how it was read.
    values.exact = true;
    MarkTask.Result result =
        runTask(
            permacode,
            "stdin",
            (selection, targets, progress) ->
                assumeSame
                    ? new MarkBitmapsTask(
                        selection, targets.getFirst(), output.outlet(printer, progress))
                    : new MarkTask(
                        coding(selection, targets, values, Layout.WHOLE_TABLE),
                        codeColumn,
                        output.outlet(printer, progress)));
    long version = result.mark().version();
    printer.print(
        new Report(name, version, result.rows(), result.mark().toString()),
        "Checked %s, and marked the codes as those of version %d of %s."
            .formatted(
                assumeSame
                    ? "the range of " + counted(result.rows(), "code")
                    : counted(result.rows(), "row"),
                version,
                name));
  }
}
