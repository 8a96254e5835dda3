package dev.permacode.bench.dense;

import dev.permacode.bench.BenchException;
import dev.permacode.bench.dense.Nodes.Usage;
import dev.permacode.bench.lab.Cluster;
import dev.permacode.bench.lab.Figures;
import dev.permacode.bench.lab.Meter;
import dev.permacode.bench.lab.Proc;
import dev.permacode.bench.lab.Report;
import dev.permacode.client.Permacode;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** A working folder with nodes that hold a forged past, and a client of them. */
final class Rig implements Closeable {
  private static final String DICTIONARY = "users";
  private static final String STATE_FILE = "dense.json";
  private static final String CODES_FILE = "codes";

  /** It is saved once the past has been forged. */
  record Kept(Past past, int port) {}

  final Nodes nodes;

  private final RigOptions options;
  private final Path folder;
  private final Kept kept;
  private final boolean keep;
  private final SampledCodes codes;
  private @Nullable Permacode client;
  private @Nullable CheckedCalls calls;

  Rig(RigOptions options, Past past, boolean capped) throws IOException {
    this.options = options;
    this.folder = Files.createDirectories(options.folder).toRealPath();
    this.keep = options.keep || isForged();
    if (isForged() && options.original == null) {
      kept = keptIn(folder, past);
    } else if (FileUtils.isEmptyDirectory(folder.toFile())) {
      kept =
          new Kept(past, options.port != null ? options.port : Cluster.freePorts(2 * past.nodes()));
    } else {
      throw new BenchException(folder + " holds other files. Give an empty folder as --dir.");
    }
    if (options.original != null) {
      var _ = keptIn(options.original, past);
      copy(options.original);
    }
    codes = new SampledCodes(folder.resolve(CODES_FILE), past);
    Path launcher = options.checkout.toAbsolutePath().resolve("bin/permacode");
    nodes = new Nodes(launcher, folder, past.nodes(), kept.port, capped);
    Runtime.getRuntime().addShutdownHook(new Thread(this::stopNodes));
  }

  private boolean isForged() {
    return Files.exists(folder.resolve(STATE_FILE));
  }

  private static Kept keptIn(Path folder, Past wanted) {
    Kept found = JsonMapper.shared().readValue(folder.resolve(STATE_FILE), Kept.class);
    if (!found.past.equals(wanted)) {
      throw new BenchException(folder + " was built with other options: " + found.past);
    }
    return found;
  }

  /** Strings, indexes and the forged codes never change, so the copy shares them. */
  private void copy(Path original) throws IOException {
    try (Stream<Path> files = Files.walk(original)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path copy = folder.resolve(original.relativize(file));
        Files.createDirectories(copy.getParent());
        String name = file.getFileName().toString();
        if (name.equals(CODES_FILE) || name.matches("\\p{XDigit}{16}-.*")) {
          Files.createLink(copy, file);
        } else if (!name.equals(STATE_FILE) && !name.endsWith(".log")) {
          Files.copy(file, copy);
        }
      }
    }
  }

  /** Starts the nodes, forges the past unless they have it, and waits until they are quiet. */
  void prepare(long cacheMib, Report report) throws IOException {
    long start = System.nanoTime();
    launch(cacheMib);
    if (options.original != null) {
      nodes.command("resume", "--nothing-lost");
    } else if (!isForged()) {
      forge();
      report.add("forging", new Figures().with(Figures.WALL, Meter.secondsSince(start)));
    }
    JsonMapper.shared().writeValue(folder.resolve(STATE_FILE), kept);
    nodes.awaitReady();
    calls = new CheckedCalls(client().dictionary(DICTIONARY), kept.past, codes);
    nodes.awaitQuiet();
    report.add(
        "preparing",
        nodes.usage().getFirst().figures().with(Figures.WALL, Meter.secondsSince(start)));
  }

  private void forge() throws IOException {
    Past past = kept.past;
    nodes.command("init");
    nodes.awaitReady();
    nodes.command(
        "create",
        DICTIONARY,
        "--as=bytes",
        "--shards=" + past.shards(),
        "--replicas=" + past.replicas());
    new ForgedYears(client(), DICTIONARY, past, codes).forge();
    client().resume(DICTIONARY);
  }

  private Permacode client() {
    client = client == null ? Permacode.connect(nodes.seeds()) : client;
    return client;
  }

  CheckedCalls calls() {
    return Objects.requireNonNull(calls);
  }

  /** Starts the nodes that are down, and returns the seconds until all were ready. */
  double start(long cacheMib) throws IOException {
    long start = System.nanoTime();
    launch(cacheMib);
    nodes.awaitReady();
    return Meter.secondsSince(start);
  }

  /** The same, with no wait. */
  void launch(long cacheMib) throws IOException {
    nodes.launch(options.nodeMemory, cacheMib);
  }

  /** The work's time, and what it cost the node that read the most meanwhile. */
  Figures measure(Runnable work) {
    List<Usage> before = nodes.usage();
    long start = System.nanoTime();
    work.run();
    double wall = Meter.secondsSince(start);
    List<Usage> after = nodes.usage();
    Usage busiest =
        IntStream.range(0, after.size())
            .mapToObj(i -> after.get(i).since(before.get(i)))
            .max(Comparator.comparingDouble(Usage::reads))
            .orElseThrow();
    return new Figures().with(Figures.WALL, wall).with(busiest.figures());
  }

  /** The first node's index files, the largest first. */
  List<Path> indexFiles() throws IOException {
    try (Stream<Path> files = Files.list(nodes.dataOf(0))) {
      return files
          .filter(file -> file.toString().endsWith(".index"))
          .sorted(Comparator.comparingLong(file -> -file.toFile().length()))
          .toList();
    }
  }

  /** On the first node. */
  Figures stored() throws IOException {
    double index = (double) indexFiles().stream().mapToLong(it -> it.toFile().length()).sum();
    double all = (double) FileUtils.sizeOfDirectory(nodes.dataOf(0).toFile());
    double held = (double) kept.past.size() * kept.past.replicas() / kept.past.nodes();
    return new Figures().with("bytes_a_string", all / held).with("of_which_index", index / held);
  }

  /** The first node's, after a collection. */
  Figures heap() throws IOException {
    return new Figures().with("live_mb", (double) Proc.liveHeapBytes(nodes.process(0)) / 1e6);
  }

  private void stopNodes() {
    try {
      nodes.stop();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    if (client != null) {
      client.close();
    }
    nodes.stop();
    if (!keep) {
      FileUtils.deleteDirectory(folder.toFile());
    }
  }
}
