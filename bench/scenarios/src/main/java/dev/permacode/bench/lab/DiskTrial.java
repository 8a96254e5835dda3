package dev.permacode.bench.lab;

import dev.permacode.bench.Parallel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** What the disk under a folder can do, for comparing bulk copies with. */
public final class DiskTrial {
  public static final String WRITING = "disk_mb_s";

  private static final int STREAMS = 4;
  private static final int BLOCK_BYTES = 4 << 20;

  private DiskTrial() {}

  /** Writes about so many bytes around the page cache, syncs them, and then reads them back. */
  public static Figures run(Path folder, long bytes) throws IOException {
    Path stem = Files.createDirectories(folder).resolve("stream-");
    long blocks = Math.ceilDiv(bytes, (long) STREAMS * BLOCK_BYTES);
    double writing =
        seconds(
            blocks, i -> List.of("if=/dev/zero", "of=" + stem + i, "oflag=direct", "conv=fsync"));
    double reading =
        seconds(blocks, i -> List.of("if=" + stem + i, "of=/dev/null", "iflag=direct"));
    FileUtils.deleteDirectory(folder.toFile());
    double megabytes = (double) (STREAMS * blocks * BLOCK_BYTES) / 1e6;
    return new Figures()
        .with("disk_s", writing)
        .with(WRITING, megabytes / writing)
        .with("disk_with_reading_mb_s", megabytes / (writing + reading));
  }

  /** Only the time, for as many bytes as an output has. */
  public static Figures ofOutput(Path output) throws IOException {
    Figures trial = run(output.resolveSibling("disk"), FileUtils.sizeOfDirectory(output.toFile()));
    return new Figures().with("disk_s", trial.get("disk_s"));
  }

  private static double seconds(long blocks, IntFunction<List<String>> operands) {
    List<String> dd = List.of("dd", "bs=" + BLOCK_BYTES, "count=" + blocks);
    long start = System.nanoTime();
    Parallel.allAtOnce(
        STREAMS, i -> Child.run(Stream.concat(dd.stream(), operands.apply(i).stream()).toList()));
    return Meter.secondsSince(start);
  }
}
