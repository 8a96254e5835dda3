package dev.permacode.bench.lab;

import static java.util.Objects.requireNonNullElse;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.data.Format;
import dev.permacode.bench.data.Traffic;
import dev.permacode.bench.data.Workload;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that every benchmark takes. On a kept folder, the first five default to its own. */
public final class LabOptions {
  private static final int FLEET_MACHINES = 250;
  private static final long STRINGS_OF_A_FLEETS_NODE = 12_000_000;
  private static final int SHARDS_OF_A_FLEETS_NODE = 16;

  @Option(names = "--workload", description = "${COMPLETION-CANDIDATES}. Default: standard.")
  private @Nullable Workload workload;

  @Option(names = "--scale", description = "1, the default, is 83 million rows an hour.")
  private @Nullable Double scale;

  @Option(
      names = "--dictionary",
      paramLabel = "<strings>",
      description = "The first load's size. Default: 300 million times the scale.")
  private @Nullable Long baseSize;

  @Option(names = "--seed", description = "Default: 1.")
  private @Nullable Long seed;

  @Option(names = "--nodes", description = "Default: 3, or for timeline and fleet as many as fit.")
  private @Nullable Integer nodes;

  @Option(names = "--files", description = "Of each input. Default: 32, or for fleet 250.")
  private @Nullable Integer files;

  @Option(names = "--format", description = "${COMPLETION-CANDIDATES}. Default: parquet.")
  Format format = Format.PARQUET;

  @Option(
      names = "--dir",
      description = "An empty folder to work in, or a kept one. Default: a temporary folder.")
  @Nullable Path folder;

  @Option(names = "--keep", description = "Keep the dictionary, for more runs with the same --dir.")
  boolean keep;

  @Option(names = "--permacode", description = "The launcher to time, or its checkout.")
  Path launcher = Path.of(System.getProperty("bench.checkout", "."));

  @Option(names = "--node-memory", paramLabel = "<size>", description = "For cluster start.")
  @Nullable String nodeMemory;

  @Option(names = "--tls", description = "For cluster start. Run 'permacode warm-up --tls' first.")
  boolean tls;

  @Option(names = "--base-port", description = "For cluster start. Default: any that is free.")
  @Nullable Integer basePort;

  @Option(
      names = "--witness-delay",
      paramLabel = "<ms>",
      description = "Keep the witness in MinIO, and delay each request to it by so much.")
  @Nullable Integer witnessDelay;

  @Option(names = "--build-memory", paramLabel = "<size>", description = "First load's --memory.")
  @Nullable String buildMemory;

  @Option(
      names = "--build-with-codes",
      description = "The first load writes its codes, in place of an encode after it.")
  boolean buildWithCodes;

  @Option(names = "--create-arg", paramLabel = "<word>", description = "Passed on to create.")
  List<String> createArguments = new ArrayList<>();

  @Option(names = "--load-arg", paramLabel = "<word>", description = "Passed on to later loads.")
  List<String> loadArguments = new ArrayList<>();

  private int defaultNodes = 3;

  /** For a benchmark whose cluster has another size unless {@code --nodes} is given. */
  public void defaultToNodes(int count) {
    defaultNodes = count;
  }

  /** Gives each node what it would have in a fleet of 250, unless an option says otherwise. */
  public void defaultToPartOfAFleet(int count) {
    defaultNodes = count;
    int size = requireNonNullElse(nodes, count);
    workload = requireNonNullElse(workload, Workload.MIXED_EVEN);
    if (scale == null) {
      scale = (double) size / FLEET_MACHINES;
      baseSize = requireNonNullElse(baseSize, size * STRINGS_OF_A_FLEETS_NODE);
    }
    files = requireNonNullElse(files, FLEET_MACHINES);
    nodeMemory = requireNonNullElse(nodeMemory, "5g");
    tls = true;
    buildWithCodes = true;
    if (createArguments.isEmpty()) {
      createArguments.add("--shards=" + size * SHARDS_OF_A_FLEETS_NODE);
    }
  }

  State freshState() {
    double chosenScale = requireNonNullElse(scale, 1.0);
    long strings = requireNonNullElse(baseSize, Traffic.defaultBaseSize(chosenScale));
    if (chosenScale <= 0 || strings < 1) {
      throw new BenchException("--scale and --dictionary must be above 0.");
    }
    return new State(
        requireNonNullElse(workload, Workload.STANDARD),
        requireNonNullElse(seed, 1L),
        chosenScale,
        requireNonNullElse(nodes, defaultNodes),
        strings,
        0,
        0,
        0);
  }

  /** The hour's size may differ from run to run; nothing else may. */
  Traffic trafficFor(State state) {
    requireSame("--workload", workload, state.workload());
    requireSame("--seed", seed, state.seed());
    requireSame("--nodes", nodes, state.nodes());
    requireSame("--dictionary", baseSize, state.baseSize());
    return new Traffic(
        state.workload(),
        state.seed(),
        requireNonNullElse(scale, state.scale()),
        Math.max(1, requireNonNullElse(files, Traffic.DEFAULT_FILES)));
  }

  private void requireSame(String option, @Nullable Object given, Object kept) {
    if (given != null && !given.equals(kept)) {
      throw new BenchException(
          "%s was built with %s %s. Use that, or another --dir.".formatted(folder, option, kept));
    }
  }
}
