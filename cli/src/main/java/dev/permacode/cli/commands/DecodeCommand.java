package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.permacode.cli.support.ProgressLine;
import dev.permacode.client.Permacode;
import dev.permacode.core.values.Reading;
import dev.permacode.formats.Input.Layout;
import dev.permacode.pipeline.counts.Merging;
import dev.permacode.pipeline.counts.Synonyms;
import dev.permacode.pipeline.dataset.DatasetSource;
import dev.permacode.pipeline.dataset.Outlet;
import dev.permacode.pipeline.tasks.DecodeTask;
import dev.permacode.pipeline.tasks.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description =
        "Write the strings that a column of codes, a bitmap or a set in tables stands for.")
final class DecodeCommand extends CodingCommand {

  @Mixin final VersionOption version = new VersionOption();

  @Mixin final QuestionOptions asked = new QuestionOptions();
  @Mixin final SynonymsOption synonyms = new SynonymsOption();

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

  record Report(
      String dictionary,
      long version,
      long rows,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Also> also) {}

  record Also(String dictionary, String column, long version) {}

  @Override
  void checkUsage() {
    super.checkUsage();

    also.checkVersion(name, version);
    output.require();
  }

  @Override
  boolean readsSetsOfTables() {
    return true;
  }

  @Override
  void run(Permacode permacode) throws IOException, InterruptedException {
    if (output.isTable()) {
      onTables(permacode)
          .assumeSame(assumeSame)
          .code(
              "decode",
              paths.getFirst(),
              () -> targets(permacode),
              Reading.DEFAULT,
              false,
              (files, targets, outlet) -> taskOf(files, targets, Objects.requireNonNull(outlet)),
              this::totalsOf);
      return;
    }
    DecodeTask.Result result =
        TableOptions.areAmong(paths)
            ? decodeSet(permacode)
            : runTask(
                permacode,
                "stdin",
                (selection, targets, progress) ->
                    taskOf(selection, targets, output.outlet(printer, progress)));
    printer.print(reportOf(result), summaryOf(result));
  }

  private Merging merging() {
    return synonyms.merging(assumeSame, Synonyms.UNSAID, List.of(), asked.question());
  }

  private DecodeTask taskOf(DatasetSource files, List<Target> targets, Outlet outlet) {
    return new DecodeTask(
        files,
        targets,
        framing.toReadCodes(exact),
        merging(),
        version::of,
        valuesOnly ? Layout.NEW_COLUMN_ONLY : Layout.WHOLE_TABLE,
        asked.question(),
        to == null ? null : to.name().toLowerCase(Locale.ROOT),
        outlet);
  }

  private DecodeTask.Result decodeSet(Permacode permacode)
      throws IOException, InterruptedException {
    try (ProgressLine progress = new ProgressLine()) {
      return TableCommands.readSets(
              tables.catalogs,
              memory,
              paths,
              column,
              List.of(),
              asked.question(),
              /* needsEveryPeriod= */ false,
              merging(),
              files ->
                  memory
                      .pipeline()
                      .run(
                          taskOf(files, targets(permacode), output.outlet(printer, progress)),
                          progress))
          .result();
    }
  }

  private TableCommands.Counts totalsOf(List<DecodeTask.Result> steps) {
    if (steps.isEmpty()) {
      return new TableCommands.Counts(List.of(), List.of());
    }
    DecodeTask.Result all =
        new DecodeTask.Result(
            steps.getLast().versions(), steps.stream().mapToLong(DecodeTask.Result::rows).sum());
    return new TableCommands.Counts(List.of(reportOf(all)), List.of(summaryOf(all)));
  }

  private Report reportOf(DecodeTask.Result result) {
    List<Also> others = new ArrayList<>();
    for (AlsoOption.Also each : also()) {
      others.add(
          new Also(each.dictionary(), each.column(), result.versions().get(others.size() + 1)));
    }
    return new Report(name, result.versions().getFirst(), result.rows(), others);
  }

  private String summaryOf(DecodeTask.Result result) {
    Report report = reportOf(result);
    Set<String> versions = new LinkedHashSet<>(List.of(versionOf(name, report.version)));
    report.also.forEach(each -> versions.add(versionOf(each.dictionary, each.version)));
    return "Decoded %s at %s."
        .formatted(counted(result.rows(), "row"), String.join(" and ", versions));
  }
}
