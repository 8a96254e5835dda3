package dev.permacode.bench.lab;

import dev.permacode.bench.Parallel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;

/** What the disk under a folder takes, for comparing bulk copies with. */
public final class DiskTrial {
  private static final int STREAMS = 4;
  private static final int BLOCK_BYTES = 4 << 20;

  private DiskTrial() {}

  /** In MB a second, for about so many bytes that are written around the page cache, and synced. */
  public static double writing(Path folder, long bytes) throws IOException {
    Path files = Files.createDirectories(folder);
    long blocks = Math.ceilDiv(bytes, (long) STREAMS * BLOCK_BYTES);
    long start = System.nanoTime();
    Parallel.allAtOnce(
        STREAMS,
        stream ->
            Child.run(
                List.of(
                    "dd",
                    "if=/dev/zero",
                    "of=" + files.resolve("stream-" + stream),
                    "bs=" + BLOCK_BYTES,
                    "count=" + blocks,
                    "oflag=direct",
                    "conv=fsync")));
    double seconds = Meter.secondsSince(start);
    FileUtils.deleteDirectory(files.toFile());
    return STREAMS * blocks * (BLOCK_BYTES / 1e6) / seconds;
  }
}
