package dev.permacode.cli.commands;

import dev.permacode.cli.support.ProgressLine;
import dev.permacode.cli.support.StandardOutput;
import dev.permacode.formats.store.LocalFile;
import dev.permacode.pipeline.output.FolderOutlet;
import dev.permacode.pipeline.output.Outlet;
import dev.permacode.pipeline.support.UsageException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a command writes. */
final class OutputOptions {
  @Option(names = "--out", paramLabel = "DIR", description = "A folder, or - for standard output.")
  @Nullable String out;

  @Option(names = "--sync", description = "Flush the output files to disk before finishing.")
  boolean sync;

  @Option(names = "--overwrite", description = "Replace files that hold other rows.")
  boolean overwrite;

  boolean isGiven() {
    return out != null;
  }

  boolean isStandardOutput() {
    return PathOptions.STANDARD_STREAM.equals(out);
  }

  void require() {
    UsageException.check(
        out != null && !out.isEmpty(), "Say where to write, with --out DIR or --out -.");
  }

  Outlet outlet(Printer printer, ProgressLine progress) {
    if (isStandardOutput()) {
      printer.useStandardError();
      return new StandardOutput(progress);
    }
    return new FolderOutlet(new LocalFile(Path.of(Objects.requireNonNull(out))), sync, overwrite);
  }
}
