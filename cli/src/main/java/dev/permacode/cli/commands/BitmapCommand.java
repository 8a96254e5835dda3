package dev.permacode.cli.commands;

import static dev.permacode.cli.support.Words.counted;

import dev.permacode.cli.support.Exit;
import dev.permacode.core.PermacodeException;
import dev.permacode.formats.Formats;
import dev.permacode.formats.ReadOptions;
import dev.permacode.formats.bitmap.BitmapFormat;
import dev.permacode.pipeline.counts.Grouping;
import dev.permacode.pipeline.files.Column;
import dev.permacode.pipeline.files.Inputs;
import dev.permacode.pipeline.files.Job;
import dev.permacode.pipeline.files.Origin;
import dev.permacode.pipeline.files.Output;
import dev.permacode.pipeline.files.Provenance;
import dev.permacode.pipeline.support.Progress;
import dev.permacode.pipeline.support.UsageException;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(description = "Write a bitmap of codes for each group of rows. It needs no cluster.")
final class BitmapCommand extends CountingCommand {
  @Option(
      names = "--column",
      paramLabel = "C_code",
      description = "The codes. Needed if there are several columns.")
  @Nullable String column;

  @Option(names = "--by", paramLabel = "G", description = "The column that names the groups.")
  @Nullable String by;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "roaring (portable, 64-bit; the default), doris, starrocks or clickhouse.")
  BitmapFormat format = BitmapFormat.ROARING;

  @Option(names = "--input-format", paramLabel = "ENDING", description = FileCommand.FORMAT_HELP)
  @Nullable String inputFormat;

  @Option(names = "--exact", description = FramingOptions.EXACT_HELP)
  boolean exact;

  @Mixin final FramingOptions framing = new FramingOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  record Report(long rows, long nulls, int groups) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    FileCommand.checkPaths(paths, column, "--input-format", inputFormat);
    output.require();
    UsageException.check(
        by == null || !output.isStandardOutput(), "With --by, --out must be a folder.");
    ReadOptions options = framing.toReadCodes(exact);
    Report report;
    try (Inputs inputs = Inputs.find(paths, "stdin", inputFormat, memory.spillFolder());
        Grouping grouping = new Grouping(memory.spillFolder());
        Progress progress = new Progress()) {
      Provenance provenance = checkedProvenance(inputs);
      output.checkOutside(inputs);
      List<Column> codes = Column.open(inputs.files(), column, options);
      Origin origin = provenance.originOfColumns(codes);
      progress.show("Reading", () -> Column.bytesRead(codes), Column.totalBytes(codes));
      grouping.read(codes, by == null ? null : openGroups(inputs, by, options));
      progress.show("Writing");
      List<String> names = grouping.fileNames(format);
      Job job = Job.bitmap(origin, FileCommand.request(paths, column, by, format));
      try (Output out = output.open(job, names, List.of(), printer)) {
        List<Supplier<byte[]>> files = grouping.build(format);
        out.write(origin.version(), (file, to) -> to.out().write(files.get(file).get()));
      }
      report = new Report(grouping.rows(), grouping.nulls(), names.size());
    }
    printer.print(
        report,
        "Wrote %s from %s, of which %,d had no code."
            .formatted(
                counted(report.groups(), "bitmap"), counted(report.rows(), "row"), report.nulls()));
    return Exit.DONE;
  }

  private static List<Column> openGroups(Inputs inputs, String name, ReadOptions options)
      throws IOException, InterruptedException {
    for (var file : inputs.files()) {
      if (!Formats.hasColumns(file.name()) && options.framing().delimiter() == null) {
        throw file.source().invalid("it has one value a line, and so no column for --by.");
      }
    }
    try {
      return Column.open(inputs.files(), name, options);
    } catch (PermacodeException e) {
      throw new PermacodeException(e.kind(), e.getMessage().replace("--column", "--by"), e);
    }
  }
}
