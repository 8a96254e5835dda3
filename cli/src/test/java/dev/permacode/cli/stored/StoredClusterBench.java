package dev.permacode.cli.stored;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Starts copies of the stored clusters. */
abstract class StoredClusterBench {
  private static final List<ServerSocket> OLD_PORTS = new ArrayList<>();

  @TempDir Path folder;

  /** The nodes must do without their old addresses, at which something never answers. */
  @BeforeAll
  static void takeTheOldPorts() throws IOException {
    for (int node = 0; node < StoredCluster.NODES; node++) {
      try {
        OLD_PORTS.add(
            new ServerSocket(
                StoredCluster.FIRST_PORT + node, 50, InetAddress.getLoopbackAddress()));
      } catch (BindException takenAlready) {
        // That will do as well.
      }
    }
  }

  @AfterAll
  static void freeTheOldPorts() throws IOException {
    for (ServerSocket port : OLD_PORTS) {
      port.close();
    }
  }

  /** From 0.4.0 on a voter's folder shows that it is a copy, so the operator must vouch for it. */
  static boolean showsAsACopy(StoredCluster stored) {
    return Stream.of("1", "2", "3").map(StoredCluster::ofFormat).noneMatch(stored::equals);
  }

  /** A client that had seen another test's copy go on would refuse to resume this one. */
  Cli cliOf(TestCluster cluster) throws IOException {
    return cluster.cli(folder).with("XDG_STATE_HOME", folder.resolve("state"));
  }

  void start(StoredCluster stored, TestCluster cluster) throws Exception {
    if (showsAsACopy(stored)) {
      cluster.start().failed(1, "resume --nothing-lost");
      cliOf(cluster).run("resume", "--nothing-lost").succeeded();
    }
    cluster.start().succeeded();
  }

  /** An index file counts only with the time that its name ends in, which Git does not keep. */
  static void giveIndexesTheirTimes(TestCluster cluster) throws IOException {
    for (Path file : StoredCluster.filesNamed(cluster.folder(), ".*\\.index")) {
      String time = file.getFileName().toString().replaceAll(".*-|\\.index", "");
      Files.setLastModifiedTime(
          file, FileTime.from(Long.parseLong(time, 16), TimeUnit.NANOSECONDS));
    }
  }

  void copyToFreePorts(StoredCluster stored, TestCluster cluster) throws IOException {
    StoredCluster.copy(stored.cluster(), cluster.folder(), ".*");
    Path settingsFile = cluster.folder().resolve("cluster.json");
    ObjectNode settings = (ObjectNode) JsonMapper.shared().readTree(settingsFile);
    ArrayNode ports = settings.putArray("ports");
    int first = TestCluster.ports();
    IntStream.range(first, first + StoredCluster.NODES).forEach(ports::add);
    if (Files.exists(stored.outputs().resolve("witness"))) {
      settings.withObject("node_options").put("--witness", folder.resolve("witness").toString());
    }
    JsonMapper.shared().writeValue(settingsFile, settings);
  }
}
