package dev.permacode.cli.commands;

import dev.permacode.pipeline.files.CodeColumn;
import dev.permacode.pipeline.files.Inputs;
import dev.permacode.pipeline.files.Job;
import dev.permacode.pipeline.files.Output;
import dev.permacode.pipeline.files.OutputFolder;
import dev.permacode.pipeline.files.StandardOutput;
import dev.permacode.pipeline.support.UsageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a command writes. */
final class OutputOptions {
  @Option(names = "--out", paramLabel = "DIR", description = "A folder, or - for standard output.")
  @Nullable String out;

  @Option(names = "--sync", description = "Flush the output files to disk before finishing.")
  boolean sync;

  boolean isGiven() {
    return out != null;
  }

  boolean isStandardOutput() {
    return Inputs.STANDARD_STREAM.equals(out);
  }

  void require() {
    UsageException.check(
        out != null && !out.isEmpty(), "Say where to write, with --out DIR or --out -.");
  }

  void checkApartFrom(Inputs inputs) throws IOException {
    if (out != null && !isStandardOutput()) {
      OutputFolder.checkApart(Path.of(out), inputs);
    }
  }

  void checkOutside(Inputs inputs) throws IOException {
    if (out != null && !isStandardOutput()) {
      OutputFolder.checkOutside(Path.of(out), inputs);
    }
  }

  Output open(Job job, List<String> files, List<CodeColumn> codeColumns, Printer printer) {
    if (isStandardOutput()) {
      printer.useStandardError();
      return new StandardOutput(files.size());
    }
    return OutputFolder.claim(Path.of(Objects.requireNonNull(out)), job, files, codeColumns, sync);
  }
}
