package dev.permacode.bench.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The memory that a cluster's nodes hold, in all. */
public final class Footprint {
  private Footprint() {}

  /** Runs a full collection in each node, and so must not be part of anything timed. */
  public static Figures of(Cluster cluster, long stringCopies) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    double heap = 0;
    double anonymous = 0;
    double mapped = 0;
    for (ProcessHandle node : cluster.runningNodes()) {
      // The last line is "Total OBJECTS BYTES".
      String histogram =
          Child.run(List.of(jcmd, Long.toString(node.pid()), "GC.class_histogram")).strip();
      heap += Double.parseDouble(histogram.substring(histogram.lastIndexOf(' ') + 1));
      anonymous += (double) Proc.memoryBytes(node, "RssAnon");
      mapped += (double) Proc.memoryBytes(node, "RssFile");
    }
    return new Figures()
        .with("live_heap_gb", heap / 1e9)
        .with("anonymous_gb", anonymous / 1e9)
        .with("mapped_gb", mapped / 1e9)
        .with("live_heap_bytes_a_string", heap / (double) stringCopies)
        .with("anonymous_bytes_a_string", anonymous / (double) stringCopies);
  }
}
