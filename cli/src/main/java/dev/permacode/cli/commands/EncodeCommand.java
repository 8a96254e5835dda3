package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.permacode.client.Permacode;
import dev.permacode.pipeline.tasks.EncodeTask;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Write a column's codes, and add nothing to the dictionary.")
final class EncodeCommand extends CodingCommand {
  enum Missing {
    ERROR,
    NULL
  }

  @Mixin final VersionOption version = new VersionOption();
  @Mixin final ReadingOptions values = new ReadingOptions();

  @Mixin final KeptColumns kept = new KeptColumns();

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
      long invalid,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<EncodeTask.Counts> also) {}

  @Override
  void checkUsage() {
    super.checkUsage();

    also.checkVersion(name, version);
    output.require();
  }

  @Override
  void run(Permacode permacode) throws IOException, InterruptedException {
    EncodeTask.Result result =
        runTask(
            permacode,
            "stdin",
            (selection, targets, progress) ->
                new EncodeTask(
                    coding(selection, targets, values, kept.layout()),
                    version::of,
                    missing == Missing.NULL,
                    output.outlet(printer, progress)));
    EncodeTask.Counts first = result.columns().getFirst();
    printer.print(
        new Report(
            name,
            first.version(),
            first.rows(),
            first.nulls(),
            first.missing(),
            result.replayed(),
            first.invalid(),
            result.columns().stream().skip(1).toList()),
        result.columns().stream()
                .map(each -> summaryOf(each, result))
                .collect(Collectors.joining("\n"))
            + noteOf(result.replayed()));
  }

  private String summaryOf(EncodeTask.Counts counts, EncodeTask.Result result) {
    return "%sEncoded %s at %s: %,d null, %,d missing.%s"
        .formatted(
            labelOf(counts.column()),
            counted(counts.rows(), "row"),
            versionOf(counts.dictionary(), counts.version()),
            counts.nulls(),
            counts.missing(),
            noteOnInvalid(counts.invalid(), result.invalidList()));
  }
}
