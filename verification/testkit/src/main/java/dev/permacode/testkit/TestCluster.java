package dev.permacode.testkit;

import dev.permacode.testkit.Cli.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Real nodes, started by {@code cluster start} in a temporary folder. */
public final class TestCluster implements AutoCloseable {
  private final Path folder;
  private boolean losesWitness;
  private Optional<String> javaOptions = Optional.empty();

  /** Makes only the folder. */
  public TestCluster() throws IOException {
    folder = Files.createTempDirectory("permacode-test-");
  }

  public static TestCluster of(int nodes, Object... options) throws Exception {
    TestCluster cluster = new TestCluster();
    try {
      cluster
          .start(
              "--nodes", nodes, "--base-port", ports(), "--node-memory", "512m", List.of(options))
          .succeeded();
      return cluster;
    } catch (AssertionError e) {
      cluster.close();
      throw e;
    }
  }

  /** One node, whose default witness is a new one at each start. So no restore shows by it. */
  public static TestCluster thatLosesItsWitness() throws Exception {
    TestCluster cluster = of(1);
    cluster.losesWitness = true;
    return cluster;
  }

  /** The first of 19 ports that no other test uses. */
  public static int ports() {
    return Ports.reserve();
  }

  /** For the nodes that are started from now on. */
  public void useJavaOptions(String options) {
    javaOptions = Optional.of(options);
  }

  public Result start(Object... options) throws Exception {
    Cli cli =
        losesWitness
            ? Cli.in(folder).with("XDG_STATE_HOME", Files.createTempDirectory(folder, "state"))
            : Cli.in(folder);
    return javaOptions
        .map(it -> cli.with("PERMACODE_JAVA_OPTS", it))
        .orElse(cli)
        .run("cluster", "start", "--dir", folder, List.of(options));
  }

  public Result stop() throws Exception {
    return Cli.in(folder).run("cluster", "stop", "--dir", folder);
  }

  public Path folder() {
    return folder;
  }

  public String address() throws IOException {
    return Files.readString(folder.resolve("address")).strip();
  }

  /** For client commands that run in the given folder. */
  public Cli cli(Path workingFolder) throws IOException {
    return Cli.in(workingFolder).with("PERMACODE_CLUSTER", address());
  }

  public long pid(int node) throws IOException {
    return Long.parseLong(Files.readString(folder.resolve("node-" + node + ".pid")).strip());
  }

  public void signal(String name, int... nodes) throws Exception {
    for (int node : nodes) {
      Cli.signal(name, pid(node));
    }
  }

  /** False for a process that has exited, even if nobody has collected its status. */
  public static boolean isRunning(long pid) {
    return ProcessHandle.of(pid).flatMap(process -> process.info().command()).isPresent();
  }

  @Override
  public void close() throws Exception {
    if (Files.exists(folder.resolve("address"))) {
      stop().succeeded();
    }
    Cli.in(folder).launchedBy("rm", "-rf").run(folder).succeeded();
  }
}
