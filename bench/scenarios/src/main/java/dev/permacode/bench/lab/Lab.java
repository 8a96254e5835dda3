package dev.permacode.bench.lab;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.Parallel;
import dev.permacode.bench.check.Ledger;
import dev.permacode.bench.check.Outputs;
import dev.permacode.bench.data.Format;
import dev.permacode.bench.data.Input;
import dev.permacode.bench.data.Rows;
import dev.permacode.bench.data.Share;
import dev.permacode.bench.data.Traffic;
import dev.permacode.bench.lab.Meter.Measured;
import dev.permacode.client.Permacode;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A working folder with a cluster, one dictionary, and the ledger that its answers must match. */
public final class Lab implements Closeable {
  public static final String DICTIONARY = "users";
  private static final String STATE_FILE = "bench.json";

  /** 30 s at the full size. */
  private static final long STRINGS_PER_MILLISECOND_OF_REST = 10_000;

  private final LabOptions options;
  private final Path folder;
  private final boolean keep;
  private final Traffic traffic;
  private final Cluster cluster;
  private final Ledger ledger;
  private final Map<ProcessHandle, Double> coreSecondsWhenIdle = new HashMap<>();
  private State state;
  private boolean stopped;

  public Lab(LabOptions options) throws IOException {
    this.options = options;
    folder =
        (options.folder == null
                ? Files.createTempDirectory("permacode-bench")
                : Files.createDirectories(options.folder))
            .toRealPath();
    state = readState();
    keep = options.keep || isBuilt();
    traffic = options.trafficFor(state);
    Path launcher = options.launcher.toAbsolutePath();
    int basePort =
        options.basePort != null
            ? options.basePort
            : Cluster.freePorts(state.nodes() + FarWitness.PORTS + GatewayProcess.PORTS);
    Cluster plain =
        new Cluster(
            Files.isDirectory(launcher) ? launcher.resolve("bin/permacode") : launcher,
            folder.resolve("cluster"),
            state.nodes(),
            basePort,
            options.nodeMemory,
            options.tls,
            null);
    if (!plain.runningNodes().isEmpty()) {
      throw new BenchException(
          "Nodes still run in %s. Wait for that benchmark, or stop them with `permacode cluster stop`."
              .formatted(plain.folder()));
    }
    if (!isBuilt()) {
      FileUtils.cleanDirectory(folder.toFile());
    }
    cluster =
        options.witnessDelay == null
            ? plain
            : plain.withWitness(
                new FarWitness(
                    folder.resolve("witness"),
                    basePort + state.nodes(),
                    Duration.ofMillis(options.witnessDelay)));
    save(state);
    ledger = new Ledger(folder.resolve("ledger"), state.size());
    Runtime.getRuntime().addShutdownHook(new Thread(this::closeOnInterrupt));
  }

  private State readState() throws IOException {
    Path file = folder.resolve(STATE_FILE);
    if (Files.exists(file)) {
      State kept = JsonMapper.shared().readValue(file, State.class);
      return kept.version() > 0 ? kept : options.freshState();
    }
    if (!FileUtils.isEmptyDirectory(folder.toFile())) {
      throw new BenchException(folder + " holds other files. Give an empty folder as --dir.");
    }
    return options.freshState();
  }

  private void save(State newState) throws IOException {
    Path draft = folder.resolve(STATE_FILE + ".tmp");
    JsonMapper.shared().writeValue(draft, newState);
    Files.move(draft, folder.resolve(STATE_FILE), ATOMIC_MOVE);
    state = newState;
  }

  public boolean isBuilt() {
    return state.version() > 0;
  }

  public int replicas() {
    return Math.min(3, cluster.size());
  }

  public Format format() {
    return options.format;
  }

  public long version() {
    return state.version();
  }

  /** The strings of the first load. */
  public long baseSize() {
    return state.baseSize();
  }

  public Traffic traffic() {
    return traffic;
  }

  public Cluster cluster() {
    return cluster;
  }

  public Ledger ledger() {
    return ledger;
  }

  /** Where inputs and outputs go. {@link #clearScratch} empties it. */
  public Path scratch(String name) {
    return folder.resolve("scratch").resolve(name);
  }

  /** For what lasts longer than a step. */
  public Path subfolder(String name) {
    return folder.resolve(name);
  }

  public void clearScratch() throws IOException {
    FileUtils.deleteDirectory(folder.resolve("scratch").toFile());
  }

  public Input write(String name, Rows rows, Format format) throws IOException {
    Input input = new Input(rows, format, scratch(name));
    input.write(traffic, Share.ALL);
    return input;
  }

  public Input write(String name, Rows rows) throws IOException {
    return write(name, rows, options.format);
  }

  public Input writeBase() throws IOException {
    return write("base", traffic.distinct(0, state.baseSize()));
  }

  public Input writeNextHour() throws IOException {
    return write("hour", traffic.hour(ledger.size()));
  }

  /**
   * A virtual disk may take a burst quickly, and then crawl until its host has stored that. Without
   * a rest, a bulk write would pay for the one before, such as that of its input.
   */
  public void restDisk() {
    Meter.pause(Duration.ofMillis(state.baseSize() / STRINGS_PER_MILLISECOND_OF_REST));
  }

  public <T> Measured<T> measure(Meter.Work<T> work) throws IOException {
    List<ProcessHandle> nodes = cluster.runningNodes();
    List<ProcessHandle> resident = new ArrayList<>(nodes);
    resident.addAll(cluster.worker());
    double meanwhile =
        resident.stream()
            .filter(coreSecondsWhenIdle::containsKey)
            .mapToDouble(
                node -> Proc.coreSeconds(node) - coreSecondsWhenIdle.getOrDefault(node, 0.0))
            .sum();
    Measured<T> measured = Meter.measure(nodes, cluster.worker(), work);
    resident.forEach(node -> coreSecondsWhenIdle.put(node, Proc.coreSeconds(node)));
    measured.figures().with("between_core_s", meanwhile);
    return measured;
  }

  /** Waits for the upkeep that the last load left. */
  public void awaitIdleNodes() throws IOException {
    measure(() -> true);
  }

  /** Starts the cluster of a kept folder, which must be where the last run left it. */
  public void resume() throws IOException {
    clearScratch();
    cluster.start();
    for (JsonNode version : cluster.run("versions", DICTIONARY)) {
      if (version.required("version").asLong() > version()) {
        throw new BenchException(folder + " has a version that was never checked. Delete it.");
      }
    }
  }

  /** Starts a new cluster and times its first load. Like DuckDB's build, it writes no codes. */
  public void build(Input base, Report report) throws IOException {
    cluster.start();
    create(DICTIONARY);
    List<Object> memory =
        options.buildMemory == null ? List.of() : List.of("--memory", options.buildMemory);
    List<Object> out = options.buildWithCodes ? codesOut(base) : List.of();
    Measured<JsonNode> load =
        measure(() -> cluster.run("load", DICTIONARY, base.folder(), memory, out));
    report.add("build", describe(load));
    if (!options.buildWithCodes) {
      report.add("encode of the whole dictionary", measure(() -> encode(base)).figures());
    }
    check(base, load.result());
  }

  public void create(String name) throws IOException {
    cluster.run(
        "create",
        name,
        "--replicas",
        replicas(),
        traffic.workload().rule(),
        options.createArguments);
  }

  /** Times the first load of another dictionary, which is then dropped. */
  public Figures loadApart(Input distinct) throws IOException {
    String name = "apart";
    create(name);
    restDisk();
    Measured<JsonNode> run = measure(() -> cluster.run("load", name, distinct.folder()));
    expect("size", distinct.rows().count(), run.result().required("size").asLong());
    cluster.run("drop", name, "--confirm", name);
    return run.figures();
  }

  /** Drops the dictionary, and times an import of these, its pairs, into a new one. */
  public Figures importAfresh(Input pairs) throws IOException {
    cluster.run("drop", DICTIONARY, "--confirm", DICTIONARY);
    create(DICTIONARY);
    restDisk();
    Measured<JsonNode> run =
        measure(
            () ->
                cluster.run(
                    "import",
                    DICTIONARY,
                    pairs.folder(),
                    "--column",
                    Input.COLUMN,
                    "--code-column",
                    Input.CODE_COLUMN));
    expect("size", ledger.size(), run.result().required("size").asLong());
    openToLoads();
    return describe(run);
  }

  /** Replaces the dictionary by one that got the same strings in so many equal loads. */
  public void age(int versions) throws IOException {
    int size = Math.toIntExact(ledger.size());
    try (Permacode client = cluster.connect()) {
      ForgedHistory history = new ForgedHistory(client, DICTIONARY, traffic, size, versions);
      history.restore();
      ledger.clear();
      Ledger.Version all = ledger.nextVersion(size, size);
      IntStream.rangeClosed(1, size).forEach(code -> all.record(history.idOf(code), code));
      all.finish();
      save(state.withVersion(client.resume(DICTIONARY).version()));
    }
  }

  /** After an import or a restore. */
  public void openToLoads() throws IOException {
    save(state.withVersion(cluster.run("resume", DICTIONARY).required("version").asLong()));
  }

  /** For a load that a version with no strings may have come before. */
  public void noteVersionBefore(JsonNode load) throws IOException {
    save(state.withVersion(load.required("version").asLong() - 1));
  }

  /** Runs the load command. Its answers are not yet checked. */
  public JsonNode load(Input input, String... more) throws IOException {
    return cluster.run(
        "load", DICTIONARY, input.folder(), codesOut(input), options.loadArguments, List.of(more));
  }

  /** What happens during a load. It must return soon after the load has ended. */
  public interface Meanwhile {
    void run(BooleanSupplier loaded) throws IOException;
  }

  public JsonNode loadBeside(Input input, Meanwhile meanwhile) {
    CompletableFuture<JsonNode> load = new CompletableFuture<>();
    Parallel.allAtOnce(
        2,
        task -> {
          if (task == 1) {
            meanwhile.run(load::isDone);
            return;
          }
          try {
            load.complete(load(input));
          } finally {
            load.cancel(false);
          }
        });
    return load.join();
  }

  public JsonNode encode(Input input) throws IOException {
    return cluster.run("encode", DICTIONARY, input.folder(), codesOut(input));
  }

  private static List<Object> codesOut(Input input) {
    return List.of("--out", outputOf(input).folder(), "--codes-only");
  }

  public static Input outputOf(Input input) {
    return input.in(Path.of(input.folder() + "-out"));
  }

  /** Times one load, checks it, and deletes its output. */
  public Figures timedLoad(Input input, String... more) throws IOException {
    Measured<JsonNode> load = measure(() -> load(input, more));
    check(input, load.result());
    return describe(load);
  }

  /** Times and checks fresh hours, and returns their figures. */
  public List<Figures> timedHours(String label, int hours, Report report) throws IOException {
    List<Figures> runs = new ArrayList<>();
    for (int hour = 1; hour <= hours; hour++) {
      runs.add(report.add(label + " " + hour, timedLoad(writeNextHour())));
      clearScratch();
    }
    return runs;
  }

  /** Adds the load's own phases, and the disk that it leaves. */
  public Figures describe(Measured<JsonNode> load) {
    long copies = load.result().required("size").asLong() * replicas();
    Figures figures =
        load.figures().with("bytes_a_string", (double) cluster.diskBytes() / (double) copies);
    return figures.with(phasesOf(load.result()));
  }

  /** A load's own account of itself. */
  public static Figures phasesOf(JsonNode load) {
    Figures figures = new Figures();
    load.optional("strikes").ifPresent(count -> figures.with("strikes", count.asDouble()));
    // A table's report has only its total under "seconds".
    load.path(load.has("phases") ? "phases" : "seconds")
        .propertyStream()
        .forEach(
            phase -> figures.with("phase_" + phase.getKey() + "_s", phase.getValue().asDouble()));
    return figures;
  }

  /** The strings in the smallest and the largest shard, as percentages of the mean. */
  public Figures shardBalance() throws IOException {
    JsonNode status = cluster.awaitHealthy().required("dictionaries").required(0);
    double mean = status.required("size").asDouble() / status.required("shards").asDouble();
    return new Figures()
        .with("smallest_percent", 100 * status.required("smallest_shard").asDouble() / mean)
        .with("largest_percent", 100 * status.required("largest_shard").asDouble() / mean);
  }

  /** Checks a load's report and every row of its output, and then deletes the output. */
  public void check(Input input, JsonNode reported) throws IOException {
    check(input, Input.CODE_COLUMN, reported);
  }

  public void check(Input input, String column, JsonNode reported) throws IOException {
    long size = reported.required("size").asLong();
    expect("row count", input.rows().count(), reported.required("rows").asLong());
    expect("count of new strings", size - ledger.size(), reported.required("new").asLong());
    Ledger.Version version = ledger.nextVersion(input.rows().idLimit(), size);
    Outputs.codesInOrder(outputOf(input), column, version::record);
    accept(reported.required("version").asLong(), version);
    FileUtils.deleteDirectory(outputOf(input).folder().toFile());
  }

  /** Takes a version whose rows are all recorded as the dictionary's next. */
  public void accept(long number, Ledger.Version version) throws IOException {
    expect("version", version() + 1, number);
    version.finish();
    save(state.withNextVersion(ledger.size()));
  }

  /** The same for all of the versions up to one, whose rows are recorded as one version's. */
  public void acceptUpTo(long number, Ledger.Version versions) throws IOException {
    versions.finish();
    save(state.withNextVersion(ledger.size()).withVersion(number));
  }

  private static void expect(String what, long expected, long reported) {
    if (expected != reported) {
      throw new BenchException("The load's %s is %d, not %d.".formatted(what, reported, expected));
    }
  }

  /** DuckDB's dictionary in this folder, which must have seen the same loads. */
  public DuckDb duckDb(DuckDb.Plan plan) throws IOException {
    if (state.duckDbSize() != state.size()) {
      throw new BenchException(folder + " has had loads without --duckdb. Use another --dir.");
    }
    return new DuckDb(plan, folder.resolve("duckdb").resolve(plan.name()), state.duckDbSize());
  }

  /** Call it once every plan has had the load that the cluster had last. */
  public void noteDuckDbIsLevel() throws IOException {
    save(state.withDuckDbSize(state.size()));
  }

  /** A ledger for a rival that starts from this dictionary's codes. */
  public Ledger copyOfLedger(Path file) throws IOException {
    return new Ledger(Files.copy(folder.resolve("ledger"), file), ledger.size());
  }

  public List<String> logsSince(LocalDateTime start) throws IOException {
    return cluster.logsSince(start);
  }

  public String logTails() throws IOException {
    return cluster.logTails();
  }

  @Override
  public void close() throws IOException {
    ledger.close();
    stopAndDelete();
  }

  private synchronized void closeOnInterrupt() {
    Child.running().forEach(ProcessHandle::destroyForcibly);
    try {
      stopAndDelete();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs once, whether the benchmark ends or is interrupted first. */
  private synchronized void stopAndDelete() throws IOException {
    if (stopped) {
      return;
    }
    stopped = true;
    try (var _ = cluster.witness()) {
      cluster.stop();
    }
    if (keep) {
      clearScratch();
    } else {
      FileUtils.deleteDirectory(folder.toFile());
    }
  }
}
