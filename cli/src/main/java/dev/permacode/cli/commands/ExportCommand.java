package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import dev.permacode.cli.support.ProgressLine;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.pipeline.dataset.Outlet;
import dev.permacode.pipeline.dataset.Part;
import dev.permacode.pipeline.tasks.ExportTask;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Write a version as a table of value and code, in the order of codes.")
final class ExportCommand extends DictionaryCommand {
  enum Format {
    PARQUET,
    CSV
  }

  @Mixin final VersionOption version = new VersionOption();
  @Mixin final MemoryOptions memory = new MemoryOptions();
  @Mixin final OutputOptions output = new OutputOptions();
  @Mixin final TableOptions tables = new TableOptions();

  @Option(names = "--format", paramLabel = "parquet|csv", description = "Default: parquet.")
  Format format = Format.PARQUET;

  @Option(
      names = "--since",
      paramLabel = "VERSION",
      description = "Only what was added after this version.")
  long since;

  record Report(String dictionary, long version, long rows, int files) {}

  @Override
  void checkUsage() {
    output.require();
    if (output.isTable()) {
      tables.checkUsage(List.of());
    } else {
      tables.checkUnused(false);
    }
  }

  @Override
  ClientOptions clientOptions() throws IOException {
    return memory.pipeline().limit(super.clientOptions());
  }

  @Override
  Closeable beginOutput() throws IOException {
    return output.begin(null, Part.WHOLE, List.of());
  }

  @Override
  void run(Permacode permacode) throws IOException, InterruptedException {
    if (output.isTable()) {
      new TableCommands(tables, memory, printer, output).export(() -> dictionary(permacode));
      return;
    }
    Dictionary dictionary = dictionary(permacode);
    Snapshot snapshot = version.of(dictionary);
    String ending = format.name().toLowerCase(Locale.ROOT);
    ExportTask.Result result;
    try (ProgressLine progress = new ProgressLine()) {
      Outlet outlet = output.outlet(printer, progress);
      result =
          memory
              .pipeline()
              .run(new ExportTask(dictionary, snapshot, since, ending, outlet), progress);
    }
    printer.print(
        new Report(name, snapshot.version(), result.rows(), result.files()),
        "Exported the %s of version %d of %s%s."
            .formatted(
                counted(result.rows(), "string"),
                snapshot.version(),
                name,
                since == 0 ? "" : " that came after version " + since));
  }
}
