package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.permacode.cli.support.Exit;
import dev.permacode.client.Import;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Formats;
import dev.permacode.formats.Input.Layout;
import dev.permacode.pipeline.tasks.Coding;
import dev.permacode.pipeline.tasks.ImportTask;
import dev.permacode.pipeline.worker.Workers;
import dev.permacode.pipeline.worker.WorkersImport;
import java.io.IOException;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "Add values with the codes that another system gave them, as one new version.",
    footer = {
      "",
      "It checks every pair, and takes all or none. Those that DICT has already are only checked, so it can follow the old system until the switch. Loads into DICT are then held until 'permacode resume DICT'. --column defaults to 'value'. See docs/moving-in.md."
    })
final class ImportCommand extends ColumnCommand {
  private static final String RETRY = "Run the same import again";

  @Mixin final ReadingOptions values = new ReadingOptions();
  @Mixin final WorkersOption onWorkers = new WorkersOption();

  @Option(names = "--code-column", paramLabel = "NAME", description = "Default: code.")
  String codeColumn = Formats.EXPORTED_CODES;

  @Option(
      names = "--allow-gaps",
      description = "Retire for good the codes that no value has, below the highest.")
  boolean allowGaps;

  record Report(
      String dictionary,
      long version,
      long rows,
      long known,
      @JsonProperty("new") long added,
      long retired,
      long size) {}

  private final Exit exit;

  ImportCommand(Exit exit) {
    this.exit = exit;
  }

  @Override
  void checkUsage() {
    super.checkUsage();
    onWorkers.checkUsage(paths.contains(PathOptions.STANDARD_STREAM));
  }

  @Override
  void run(Permacode permacode) throws IOException, InterruptedException {
    column = Objects.requireNonNullElse(column, Formats.EXPORTED_VALUES);
    Import.Result result =
        runTask(
            permacode,
            "stdin",
            (selection, targets, _) -> {
              Coding coding = coding(selection, targets, values, Layout.WHOLE_TABLE);
              ImportTask.Reader reader =
                  onWorkers.isGiven
                      ? new WorkersImport(Workers.of(permacode), coding, codeColumn)
                      : ImportTask.Reader.LOCAL;
              return new ImportTask(coding, codeColumn, allowGaps, reader, this::commit);
            });
    printer.print(
        new Report(
            name,
            result.version(),
            result.rows(),
            result.known(),
            result.added(),
            result.retired(),
            result.size()),
        result.added() == 0
            ? "Version %d of %s has every pair already: %,d."
                .formatted(result.version(), name, result.known())
            : "The import is version %d of %s: %s, %,d known, %s, codes up to %d. Loads are held until 'permacode resume %2$s'."
                .formatted(
                    result.version(),
                    name,
                    counted(result.added(), "new pair"),
                    result.known(),
                    counted(result.retired(), "retired code"),
                    result.size()));
  }

  private Import.Result commit(Import checked) throws InterruptedException {
    exit.loadMayCommit(RETRY);
    try {
      return checked.commit();
    } catch (PermacodeException e) {
      if (e.kind() != PermacodeException.Kind.OUTCOME_UNKNOWN) {
        exit.loadRefused();
        throw e;
      }
      // Exit adds the advice, in the command line's terms.
      throw e.getCause() instanceof PermacodeException cause ? cause : e;
    }
  }
}
