package dev.permacode.bench.dense;

import dev.permacode.bench.lab.Child;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Limits one node's reads. Writes are not capped: an hour has few, and their count doesn't shrink
 * with it.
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

  private final ControlGroup group;
  private final String device;

  DiskCap(Path folder, int node) throws IOException {
    group = new ControlGroup("blkio", node);
    device = Child.run(List.of("findmnt", "-no", "MAJ:MIN", "-T", folder.toString())).strip();
  }

  /** The words that run a command under the cap. */
  List<String> prefix() {
    return group.prefix();
  }

  void set(Rates rates) throws IOException {
    group.set("blkio.throttle.read_iops_device", device + " " + rates.reads);
    group.set("blkio.throttle.read_bps_device", device + " " + rates.bytes);
  }
}
