package dev.permacode.bench.dense;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.lab.Child;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Limits one node's reads, in a child of the benchmark's own cgroup. It needs root, and cgroup v1's
 * {@code blkio}. Writes are not capped: an hour has few, and their count doesn't shrink with it.
 */
final class DiskCap {
  /** What a disk ends in a second. */
  record Rates(long reads, long bytes) {
    static final Rates UNLIMITED = new Rates(0, 0);

    /** How long such a disk takes, if its two limits are independent. */
    double secondsFor(double readCount, double bytesRead) {
      return Math.max(readCount / (double) reads, bytesRead / (double) bytes);
    }
  }

  private final Path group;
  private final String device;

  DiskCap(Path folder, int node) throws IOException {
    String own =
        Files.readAllLines(Path.of("/proc/self/cgroup")).stream()
            .map(line -> line.split(":", 3))
            .filter(fields -> fields[1].equals("blkio"))
            .findAny()
            .orElseThrow(() -> new BenchException("Capped disks need cgroup v1's blkio."))[2];
    String name = "permacode-bench-%d-%d".formatted(ProcessHandle.current().pid(), node);
    group = Files.createDirectory(Path.of("/sys/fs/cgroup/blkio", own, name));
    group.toFile().deleteOnExit();
    device = Child.run(List.of("findmnt", "-no", "MAJ:MIN", "-T", folder.toString())).strip();
  }

  /** The words that run a command under the cap. */
  List<String> prefix() {
    return List.of(
        "sh", "-c", "echo $$ >\"$0\" && exec \"$@\"", group.resolve("cgroup.procs").toString());
  }

  void set(Rates rates) throws IOException {
    Files.writeString(group.resolve("blkio.throttle.read_iops_device"), device + " " + rates.reads);
    Files.writeString(group.resolve("blkio.throttle.read_bps_device"), device + " " + rates.bytes);
  }
}
