package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.formats.Formats;
import dev.permacode.pipeline.files.CodeColumn;
import dev.permacode.pipeline.files.EntriesOfCodes;
import dev.permacode.pipeline.files.Job;
import dev.permacode.pipeline.files.Output;
import dev.permacode.pipeline.support.Progress;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Write a whole version as a table of value and code, in the order of codes.")
final class ExportCommand extends DictionaryCommand {
  private static final long LEAST_ROWS_PER_FILE = 250_000;
  private static final long MOST_ROWS_PER_FILE = 4_000_000;

  /** Enough to keep many cores busy. It is fixed, so every machine writes the same files. */
  private static final int FILES_WANTED = 32;

  enum Format {
    PARQUET,
    CSV
  }

  @Mixin final VersionOption version = new VersionOption();
  @Mixin final OutputOptions output = new OutputOptions();

  @Option(names = "--format", paramLabel = "parquet|csv", description = "Default: parquet.")
  Format format = Format.PARQUET;

  record Report(String dictionary, long version, long rows, int files) {}

  @Override
  void checkUsage() {
    output.require();
  }

  @Override
  void run(Permacode permacode) throws IOException, InterruptedException {
    Dictionary dictionary = dictionary(permacode);
    Snapshot snapshot = version.of(dictionary);
    long rows = snapshot.count();
    long target =
        Math.clamp(Math.ceilDiv(rows, FILES_WANTED), LEAST_ROWS_PER_FILE, MOST_ROWS_PER_FILE);
    int files = output.isStandardOutput() ? 1 : (int) Math.max(1, Math.ceilDiv(rows, target));
    long rowsPerFile = Math.ceilDiv(rows, files);
    String ending = format.name().toLowerCase(Locale.ROOT);
    List<String> names =
        IntStream.range(0, files).mapToObj(file -> "part-%05d.%s".formatted(file, ending)).toList();
    Job job = Job.read("export", dictionary, List.of(Long.toString(snapshot.version()), ending));
    LongAdder done = new LongAdder();
    try (Output out = output.open(job, names, CodeColumn.exported(names, dictionary), printer);
        Progress progress = new Progress()) {
      if (!output.isStandardOutput()) {
        progress.show("Exporting", done::sum, rows);
      }
      out.write(
          snapshot.version(),
          (file, stream) -> {
            LongStream codes = snapshot.codes(file * rowsPerFile, (file + 1) * rowsPerFile);
            try (var entries = new EntriesOfCodes(snapshot, codes, stream.cores(), done)) {
              Formats.export(names.get(file), stream, entries);
            }
          });
    }
    printer.print(
        new Report(name, snapshot.version(), rows, files),
        "Exported the %s of version %d of %s."
            .formatted(counted(rows, "string"), snapshot.version(), name));
  }
}
