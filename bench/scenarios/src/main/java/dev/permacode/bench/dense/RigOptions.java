package dev.permacode.bench.dense;

import dev.permacode.bench.data.Workload;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of both dense benchmarks. */
final class RigOptions {
  @Option(names = "--workload", description = "${COMPLETION-CANDIDATES}. Default: standard.")
  Workload workload = Workload.STANDARD;

  @Option(names = "--versions", description = "The forged loads. Default: 8760, a year's.")
  int versions = 8760;

  @Option(names = "--hours", description = "Of each kind. Default: 3.")
  int hours = 3;

  @Option(names = "--dir", required = true, description = "An empty folder, or a kept one.")
  Path folder = Path.of("");

  @Option(names = "--keep", description = "Keep the dictionary, for more runs with the same --dir.")
  boolean keep;

  @Option(
      names = "--from",
      description = "Start from a copy of this kept folder, by hard links. It stays as it is.")
  @Nullable Path original;

  @Option(names = "--permacode", description = "The checkout to time.")
  Path checkout = Path.of(System.getProperty("bench.checkout", "."));

  @Option(names = "--port", description = "The first of a new cluster's. Default: any free ones.")
  @Nullable Integer port;

  @Option(names = "--node-memory", description = "It sets the heap, not the cache. Default: 2g.")
  String nodeMemory = "2g";

  @Option(names = "--json", description = "Print one JSON object, and progress on standard error.")
  boolean json;
}
