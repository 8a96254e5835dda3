package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.permacode.client.Permacode;
import dev.permacode.pipeline.tasks.EncodeTask;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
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
  @Mixin final ChangedSourceOption source = new ChangedSourceOption();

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
    source.checkUsage(output);

    also.checkVersion(name, version);
    output.require();
  }

  @Override
  void run(Permacode permacode) throws IOException, InterruptedException {
    if (output.isTable()) {
      onTables(permacode)
          .assumeSame(source.assumeSame)
          .allowsMisses(missing == Missing.NULL)
          .code(
              "encode",
              paths.getFirst(),
              () -> targets(permacode),
              values.reading(),
              kept.dropValues,
              (files, targets, outlet) ->
                  new EncodeTask(
                      coding(files, targets, values, kept.layout()),
                      version::of,
                      missing == Missing.NULL,
                      Objects.requireNonNull(outlet)),
              this::totalsOf);
      return;
    }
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
                .map(each -> summaryOf(each, result.invalidList()))
                .collect(Collectors.joining("\n"))
            + noteOf(result.replayed()));
  }

  private TableCommands.Counts totalsOf(List<EncodeTask.Result> steps) {
    List<EncodeTask.Counts> columns =
        totalsByColumn(
            steps.stream().map(EncodeTask.Result::columns).toList(), EncodeTask.Counts::plus);
    return new TableCommands.Counts(
        columns, columns.stream().map(each -> summaryOf(each, null)).toList());
  }

  private String summaryOf(EncodeTask.Counts counts, @Nullable String invalidList) {
    return "%sEncoded %s at %s: %,d null, %,d missing.%s"
        .formatted(
            labelOf(counts.column()),
            counted(counts.rows(), "row"),
            versionOf(counts.dictionary(), counts.version()),
            counts.nulls(),
            counts.missing(),
            noteOnInvalid(counts.invalid(), invalidList));
  }
}
