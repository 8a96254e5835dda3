package dev.permacode.bench;

import dev.permacode.bench.data.Format;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Returning;
import dev.permacode.bench.data.Share;
import dev.permacode.bench.data.Traffic;
import dev.permacode.bench.data.Workload;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names one writer's share of one hour. */
final class HourOptions {
  @Option(names = "--hour", description = "From 1, the default. 0 is the base dictionary.")
  int hour = 1;

  @Option(names = "--workload", description = "${COMPLETION-CANDIDATES}. Default: standard.")
  private Workload workload = Workload.STANDARD;

  @Option(names = "--scale", description = "1, the default, is 83 million rows an hour.")
  private double scale = 1;

  @Option(
      names = "--dictionary",
      paramLabel = "<strings>",
      description = "The base's size. Default: 300 million times the scale.")
  private @Nullable Long baseSize;

  @Option(names = "--seed", description = "Default: 1.")
  private long seed = 1;

  @Option(names = "--format", description = "${COMPLETION-CANDIDATES}. Default: parquet.")
  Format format = Format.PARQUET;

  @Option(names = "--files", description = "In all parts together. Default: 32, or one a part.")
  private @Nullable Integer files;

  @Option(names = "--part", paramLabel = "I/N", description = "Only writer I's share of N, from 0.")
  Share share = Share.ALL;

  @Option(
      names = "--rival",
      description = "Which of several overlapping versions of the hour, from 0, the default.")
  int rival;

  @Option(
      names = "--returning",
      description = "Where returning ids come from: ${COMPLETION-CANDIDATES}. Default: any.")
  private Returning returning = Returning.ANY;

  Traffic traffic() {
    int fileCount = files == null ? Math.max(Traffic.DEFAULT_FILES, share.parts()) : files;
    if (fileCount < share.parts() || scale <= 0 || baseSize() < 1 || hour < 0 || rival < 0) {
      throw new BenchException("Sizes must be above 0, with at least one file for each part.");
    }
    return new Traffic(workload, seed, scale, fileCount, returning);
  }

  long baseSize() {
    return baseSize == null ? Traffic.defaultBaseSize(scale) : baseSize;
  }

  Input in(Path folder) {
    return new Input(traffic().numberedHour(baseSize(), hour, rival).rows(), format, folder);
  }
}
