package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.formats.Formats;
import dev.permacode.formats.NewColumn;
import dev.permacode.formats.Source;
import dev.permacode.formats.bitmap.Bitmap;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.files.CodeColumn;
import dev.permacode.pipeline.files.Column;
import dev.permacode.pipeline.files.Decoding;
import dev.permacode.pipeline.files.EntriesOfCodes;
import dev.permacode.pipeline.files.InputFile;
import dev.permacode.pipeline.files.Inputs;
import dev.permacode.pipeline.files.Job;
import dev.permacode.pipeline.files.Output;
import dev.permacode.pipeline.files.Provenance;
import dev.permacode.pipeline.support.Progress;
import dev.permacode.pipeline.support.UsageException;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Write the strings that a column of codes, or a bitmap, stands for.")
final class DecodeCommand extends FileCommand {
  @Mixin final VersionOption version = new VersionOption();

  @Option(names = "--values-only", description = "Write only the column of values.")
  boolean valuesOnly;

  @Option(
      names = "--allow-incomplete",
      description = "Take a folder in which some of a load's files are missing.")
  boolean allowIncomplete;

  @Option(names = "--exact", description = FramingOptions.EXACT_HELP)
  boolean exact;

  enum Target {
    TXT,
    CSV,
    PARQUET
  }

  @Option(
      names = "--to",
      paramLabel = "txt|csv|parquet",
      description = "What a bitmap's strings are written as. Default: txt.")
  @Nullable Target target;

  private final LongAdder rows = new LongAdder();

  record Report(String dictionary, long version, long rows) {}

  @Override
  void checkUsage() {
    super.checkUsage();
    output.require();
  }

  @Override
  void run(Permacode permacode) throws IOException, InterruptedException {
    Dictionary dictionary = dictionary(permacode);
    Snapshot snapshot;
    try (Inputs inputs = findInputs("stdin");
        Progress progress = new Progress()) {
      Provenance provenance = new Provenance(inputs);
      if (!allowIncomplete) {
        provenance.checkComplete();
      }
      // Only now, as standard input may come from a load that had not committed at the start.
      snapshot = version.of(dictionary);
      Job job = Job.read("decode", dictionary, request(paths, column));
      if (inputs.files().stream().anyMatch(file -> BitmapFormat.of(file.name()) != null)) {
        provenance.originOfBitmaps(inputs.files()).checkIs(dictionary);
        decodeBitmaps(inputs, dictionary, snapshot, job);
      } else {
        UsageException.check(target == null, "--to is for bitmaps. Other files keep their format.");
        output.checkApartFrom(inputs);
        List<Column> columns = Column.open(inputs.files(), column, framing.toReadCodes(exact));
        provenance.originOfColumns(columns).checkIs(dictionary);
        List<CodeColumn> kept = valuesOnly ? List.of() : provenance.codeColumnsOf(columns);
        decodeColumns(columns, kept, snapshot, job, progress);
      }
    }
    printer.print(
        new Report(name, snapshot.version(), rows.sum()),
        "Decoded %s at version %d of %s."
            .formatted(counted(rows.sum(), "row"), snapshot.version(), name));
  }

  private void decodeColumns(
      List<Column> columns, List<CodeColumn> kept, Snapshot snapshot, Job job, Progress progress)
      throws IOException, InterruptedException {
    try (Output out = openOutput(job, columns, NewColumn.VALUE, layout(valuesOnly), kept)) {
      if (!output.isStandardOutput()) {
        progress.show("Decoding", () -> Column.bytesRead(columns), Column.totalBytes(columns));
      }
      out.write(
          snapshot.version(),
          (file, stream) ->
              columns
                  .get(file)
                  .input()
                  .writeValues(
                      stream,
                      layout(valuesOnly),
                      section -> new Decoding(columns.get(file), section, snapshot, rows)));
    }
  }

  private void decodeBitmaps(Inputs inputs, Dictionary dictionary, Snapshot snapshot, Job job)
      throws IOException, InterruptedException {
    Target to = Objects.requireNonNullElse(target, Target.TXT);
    UsageException.check(
        !valuesOnly || to == Target.TXT, "For a bitmap's values alone, leave out --to.");
    String ending = "." + to.name().toLowerCase(Locale.ROOT);
    inputs.renameOutputs(file -> BitmapFormat.stem(file) + ending);
    output.checkApartFrom(inputs);
    List<InputFile> files = inputs.files();
    List<String> names = files.stream().map(InputFile::name).toList();
    try (Output out = output.open(job, names, CodeColumn.exported(names, dictionary), printer)) {
      out.write(
          snapshot.version(),
          (file, stream) -> {
            LongStream codes = membersOf(files.get(file).source(), snapshot);
            try (var entries = new EntriesOfCodes(snapshot, codes, stream.cores(), rows)) {
              Formats.export(ending, stream, entries);
            }
          });
    }
  }

  private static LongStream membersOf(Source source, Snapshot snapshot) {
    Bitmap bitmap = BitmapFormat.read(source);
    if (bitmap.count() > 0) {
      for (long code : List.of(bitmap.first(), bitmap.last())) {
        if (code < snapshot.firstCode() || code > snapshot.size()) {
          throw source.invalid(Decoding.outside(code, snapshot));
        }
      }
    }
    return bitmap.members();
  }
}
