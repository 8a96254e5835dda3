package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.permacode.client.Permacode;
import dev.permacode.formats.Input.Layout;
import dev.permacode.pipeline.counts.Synonyms;
import dev.permacode.pipeline.tasks.DecodeTask;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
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
  void run(Permacode permacode) throws IOException, InterruptedException {
    DecodeTask.Result result =
        runTask(
            permacode,
            "stdin",
            (selection, targets, progress) ->
                new DecodeTask(
                    selection,
                    targets,
                    framing.toReadCodes(exact),
                    synonyms.merging(assumeSame, Synonyms.UNSAID, List.of(), asked.question()),
                    version::of,
                    valuesOnly ? Layout.NEW_COLUMN_ONLY : Layout.WHOLE_TABLE,
                    asked.question(),
                    to == null ? null : to.name().toLowerCase(Locale.ROOT),
                    output.outlet(printer, progress)));
    List<Also> others = new ArrayList<>();
    Set<String> versions =
        new LinkedHashSet<>(List.of(versionOf(name, result.versions().getFirst())));
    for (AlsoOption.Also each : also()) {
      long number = result.versions().get(others.size() + 1);
      others.add(new Also(each.dictionary(), each.column(), number));
      versions.add(versionOf(each.dictionary(), number));
    }
    printer.print(
        new Report(name, result.versions().getFirst(), result.rows(), others),
        "Decoded %s at %s."
            .formatted(counted(result.rows(), "row"), String.join(" and ", versions)));
  }
}
