package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import dev.permacode.client.BulkEncoder;
import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.values.Doubts;
import dev.permacode.core.values.Reading;
import dev.permacode.core.values.Wording;
import dev.permacode.pipeline.files.Column;
import dev.permacode.pipeline.files.Encoding;
import dev.permacode.pipeline.files.Inputs;
import dev.permacode.pipeline.files.Job;
import dev.permacode.pipeline.files.Output;
import dev.permacode.pipeline.support.Parallel;
import dev.permacode.pipeline.support.Progress;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Write a column's codes, and add nothing to the dictionary.")
final class EncodeCommand extends FileCommand {
  enum Missing {
    ERROR,
    NULL
  }

  @Mixin final VersionOption version = new VersionOption();
  @Mixin final ReadingOptions values = new ReadingOptions();

  @Option(names = "--codes-only", description = "Write only the column of codes.")
  boolean codesOnly;

  @Option(
      names = "--missing",
      paramLabel = "error|null",
      description = "What a value that has no code gives. Default: error.")
  Missing missing = Missing.ERROR;

  record Report(String dictionary, long version, long rows, long nulls, long missing) {}

  @Override
  void checkUsage() {
    super.checkUsage();
    output.require();
  }

  @Override
  void run(Permacode permacode) throws IOException, InterruptedException {
    Parallel.Pending<Dictionary> found = findDictionary(permacode);
    Reading reading = values.reading();
    Doubts doubts = new Doubts(reading, Wording.COMMAND);
    Snapshot snapshot;
    Encoding encoding;
    try (Inputs inputs = findInputs("stdin")) {
      output.checkApartFrom(inputs);
      List<Column> columns =
          Column.open(
              inputs.files(),
              column,
              framing.toRead(() -> found.getUnchecked().reading(reading).kind(), doubts));
      Dictionary dictionary = found.get();
      snapshot = version.of(dictionary);
      // Only misses depend on the version. Without them, a run after later loads is a rerun.
      Long missesAt = missing == Missing.NULL ? snapshot.version() : null;
      Job job = Job.read("encode", dictionary, request(paths, column, missesAt));
      try (Output out = openForCodes(job, dictionary, inputs, columns, layout(codesOnly));
          Progress progress = new Progress();
          BulkEncoder encoder = snapshot.bulkEncoder()) {
        encoding =
            new Encoding(
                columns,
                c -> c.inspection(dictionary.reading(reading), doubts, snapshot),
                encoder::newStream,
                progress);
        encoding.read();
        progress.show("Looking up");
        encoder.finish();
        if (missing == Missing.ERROR) {
          encoding.refuseMisses(snapshot.version());
        }
        encoding.write(out, snapshot.version(), layout(codesOnly));
      }
    }
    printer.print(
        new Report(name, snapshot.version(), encoding.rows(), encoding.nulls(), encoding.misses()),
        "Encoded %s at version %d of %s: %,d null, %,d missing."
            .formatted(
                counted(encoding.rows(), "row"),
                snapshot.version(),
                name,
                encoding.nulls(),
                encoding.misses()));
  }
}
