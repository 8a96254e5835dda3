package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.permacode.cli.support.Times;
import dev.permacode.client.Permacode;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.formats.Input.Layout;
import dev.permacode.pipeline.support.UsageException;
import dev.permacode.pipeline.tasks.EraseTask;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "Remove a column's values from every version, for good.",
    footer = {
      "",
      "Their codes stay spent, and decode to null. A value that comes again gets its old code, and stays erased. See docs/erasing.md for what remains."
    })
final class EraseCommand extends ColumnCommand {
  @Mixin final ReadingOptions values = new ReadingOptions();

  @Option(names = "--confirm", paramLabel = "DICT", description = "The name again.")
  String confirmation = "";

  @Option(names = "--dry-run", description = "Only count the values that would be erased.")
  boolean dryRun;

  @Option(
      names = "--no-wait",
      description = "Return once they are hidden, before their bytes are gone.")
  boolean noWait;

  @Option(
      names = "--purge-within",
      paramLabel = "TIME",
      description =
          "Return once they are hidden, and give the nodes this long to remove their bytes, such as 30d. All erasures of that time then share one rewrite of the files.")
  Duration purgeWithin = Duration.ZERO;

  @Option(
      names = "--old-side-stopped",
      description =
          "Your word that the cluster or the nodes which an earlier erase named are stopped for good. It is needed once.")
  boolean oldSideStopped;

  record Report(
      String dictionary,
      long version,
      long rows,
      long found,
      long notFound,
      String state,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String purgeBy,
      List<String> unreached) {}

  @Override
  void checkUsage() {
    super.checkUsage();
    UsageException.check(
        purgeWithin.compareTo(CatalogRequest.Erase.LONGEST_TERM) <= 0,
        "--purge-within is at most %dd.".formatted(CatalogRequest.Erase.LONGEST_TERM.toDays()));
    UsageException.check(
        dryRun || confirmation.equals(name),
        "This removes the values from %1$s for good. To count them, add --dry-run. To go ahead, add --confirm %1$s."
            .formatted(name));
  }

  @Override
  boolean reportsAChange() {
    return !dryRun;
  }

  @Override
  void run(Permacode permacode) throws IOException, InterruptedException {
    if (oldSideStopped && !dryRun) {
      permacode.noteOldSideStopped(name);
    }
    EraseTask.Until until =
        dryRun
            ? EraseTask.Until.COUNTED
            : noWait || purgeWithin.isPositive() ? EraseTask.Until.HIDDEN : EraseTask.Until.GONE;
    EraseTask.Result result =
        runTask(
            permacode,
            "stdin",
            (selection, targets, _) ->
                new EraseTask(
                    coding(selection, targets, values, Layout.WHOLE_TABLE), until, purgeWithin));
    List<String> unreached = result.unreached().stream().map(Object::toString).toList();
    String purgeBy = result.purgeBy().map(it -> Times.instant(it.toEpochMilli())).orElse(null);
    printer.print(
        new Report(
            name,
            result.version(),
            result.rows(),
            result.found(),
            result.notFound(),
            until.name().toLowerCase(Locale.ROOT),
            purgeBy,
            unreached),
        "%s %s from %s (version %d). Not found: %s.%s%s"
            .formatted(
                dryRun ? "Would erase" : "Erased",
                counted(result.found(), "value"),
                name,
                result.version(),
                counted(result.notFound(), "row"),
                purgeBy != null
                    ? " The nodes remove the bytes by " + purgeBy + "."
                    : until == EraseTask.Until.HIDDEN && result.found() > 0
                        ? " The nodes go on to remove the bytes."
                        : "",
                unreached.isEmpty()
                    ? ""
                    : " These nodes were not reached, and keep the bytes until they return: "
                        + String.join(", ", unreached)
                        + "."));
  }
}
