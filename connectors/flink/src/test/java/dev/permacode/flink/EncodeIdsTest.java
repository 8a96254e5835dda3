package dev.permacode.flink;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.Topology;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.Strings;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.SharedCluster;
import dev.permacode.testkit.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.fs.local.LocalDataInputStream;
import org.apache.flink.runtime.jobmaster.JobResult;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ExtendWith(SharedCluster.class)
final class EncodeIdsTest {
  private static final int ROWS_PER_FILE = 30_000;
  private static final int IDS = 40_000;

  @TempDir Path in;
  @TempDir Path out;
  private final Configuration settings = LoopbackFlink.settings();

  @Test
  void everyRowGetsItsCodeOnceThoughTheJoinerAndATaskManagerDie() throws Exception {
    try (TestCluster cluster = TestCluster.of(3);
        Permacode client = Permacode.connect(cluster.address());
        MiniCluster flink = newFlink()) {
      Dictionary dictionary = client.create("streamed");
      StreamExecutionEnvironment job = new StreamExecutionEnvironment(settings).setParallelism(2);
      EncodeIds.define(
          job, FlinkDictionary.of(cluster.address(), "streamed"), forFlink(in), forFlink(out));
      flink.start();
      flink.submitJob(job.getStreamGraph().getJobGraph()).join();

      addFile(0);
      Cli.waitUntil(() -> output().size() == ROWS_PER_FILE);
      addFile(1);
      Cli.waitUntil(() -> dictionary.latest().size() > ROWS_PER_FILE);
      cluster.signal("KILL", joinerOf(dictionary, cluster));
      flink.terminateTaskManager(0).join();
      flink.startTaskManager();
      addFile(2);
      Cli.waitUntil(() -> output().size() >= 3 * ROWS_PER_FILE);

      Snapshot latest = dictionary.latest();
      List<String> ids = ids(0, 3 * ROWS_PER_FILE);
      Codes codes = latest.encode(Strings.of(ids));
      assertThat(output().stream().sorted().toList())
          .isEqualTo(
              IntStream.range(0, ids.size())
                  .mapToObj(row -> codes.get(row) + "," + ids.get(row))
                  .sorted()
                  .toList());
      assertThat(latest.size()).isEqualTo(IDS);
      assertThat(latest.version()).as("Rows share loads").isLessThan(IDS / 10);
    }
  }

  private static int joinerOf(Dictionary dictionary, TestCluster cluster) throws IOException {
    Topology topology = dictionary.topology();
    Address joiner = topology.member(topology.layout(dictionary.id()).joiners()[0]).address();
    return Address.parseList(cluster.address()).indexOf(joiner);
  }

  @Test
  void junkIdsCanBecomeNullsAndStopNothing(TestCluster cluster, @TempDir Path folder)
      throws Exception {
    cluster.cli(folder).run("create", "dirty", "--as", "integer").succeeded();
    String tooLong = "1".repeat(Strings.MAX_VALUE_BYTES + 1);
    try (MiniCluster flink = newFlink()) {
      var unused = start(flink, FlinkDictionary.of(cluster.address(), "dirty").withInvalidAsNull());
      addFile("1", ("junk\n" + tooLong + "\n007\n").getBytes(UTF_8));
      Cli.waitUntil(() -> output().size() == 3);

      assertThat(output()).containsExactlyInAnyOrder(",junk", "," + tooLong, "1,007");
    }
  }

  @Test
  void bytesThatAreNotUtf8FailTheJob(TestCluster cluster) throws Exception {
    try (Permacode client = Permacode.connect(cluster.address());
        MiniCluster flink = newFlink()) {
      Dictionary dictionary = client.create("latin");
      CompletableFuture<JobResult> end =
          start(flink, FlinkDictionary.of(cluster.address(), "latin"));
      addFile("1", "\uFEFFann\r\n".getBytes(UTF_8));
      Cli.waitUntil(() -> output().size() == 1);
      assertThat(output()).containsExactly("1,ann");

      addFile("2", "café\ncafè\n".getBytes(ISO_8859_1));

      assertThat(failureOf(end)).contains("UTF-8");
      assertThat(dictionary.latest().size()).isEqualTo(1);
    }
  }

  @Test
  void anEmptyLineIsANull(TestCluster cluster, @TempDir Path folder) throws Exception {
    cluster.cli(folder).run("create", "lines", "--as", "bytes").succeeded();
    try (MiniCluster flink = newFlink()) {
      var unused = start(flink, FlinkDictionary.of(cluster.address(), "lines"));
      addFile("1", "\r\nann".getBytes(UTF_8));
      Cli.waitUntil(() -> output().size() == 2);

      assertThat(output()).containsExactlyInAnyOrder(",", "1,ann");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\uFEFFbob", "b\rob"})
  void aLineThatCanBeReadInTwoWaysIsRefused(String line) throws Exception {
    addFile("1", ("\uFEFFann\r\n" + line).getBytes(UTF_8));
    try (var lines =
        new Utf8Lines()
            .createReader(settings, new LocalDataInputStream(in.resolve("1").toFile()))) {
      assertThat(lines.read()).isEqualTo("ann");
      assertThatThrownBy(lines::read).hasMessageContaining("may or may not be part of the id");
    }
  }

  @Test
  void aRestartedTaskDoesNotFollowTheName(TestCluster cluster) throws Exception {
    try (Permacode client = Permacode.connect(cluster.address());
        MiniCluster flink = newFlink()) {
      client.create("swapped");
      CompletableFuture<JobResult> end =
          start(flink, FlinkDictionary.of(cluster.address(), "swapped"));
      addFile("1", "ann\n".getBytes(UTF_8));
      Cli.waitUntil(() -> output().size() == 1);

      client.rename("swapped", "retired");
      Dictionary successor = client.create("swapped");
      addFile("2", "bob\n".getBytes(UTF_8));

      assertThat(failureOf(end)).contains("different dictionaries");
      assertThat(successor.latest().size()).isZero();
    }
  }

  private MiniCluster newFlink() {
    return new MiniCluster(
        new MiniClusterConfiguration.Builder()
            .setConfiguration(settings)
            .withRandomPorts()
            .setNumSlotsPerTaskManager(2)
            .build());
  }

  /** Starts a job that is restarted once, and gives its end. */
  private CompletableFuture<JobResult> start(MiniCluster flink, FlinkDictionary dictionary)
      throws Exception {
    settings.setString("restart-strategy.type", "fixed-delay");
    StreamExecutionEnvironment job = new StreamExecutionEnvironment(settings).setParallelism(1);
    EncodeIds.define(job, dictionary, forFlink(in), forFlink(out));
    flink.start();
    return flink.requestJobResult(
        flink.submitJob(job.getStreamGraph().getJobGraph()).join().getJobID());
  }

  /** The job must fail with no second row. */
  private String failureOf(CompletableFuture<JobResult> end) throws Exception {
    Cli.waitUntil(() -> end.isDone() || output().size() > 1);
    assertThat(output()).hasSize(1);
    return end.join().getSerializedThrowable().orElseThrow().getFullStringifiedStackTrace();
  }

  private static org.apache.flink.core.fs.Path forFlink(Path folder) {
    return new org.apache.flink.core.fs.Path(folder.toUri());
  }

  private static List<String> ids(int from, int to) {
    return IntStream.range(from, to).mapToObj(row -> "user-" + row % IDS).toList();
  }

  private void addFile(int number) throws IOException {
    List<String> ids = ids(number * ROWS_PER_FILE, (number + 1) * ROWS_PER_FILE);
    addFile(number + ".txt", String.join("\n", ids).getBytes(UTF_8));
  }

  /** Flink passes over a hidden file, so it sees this one only when it is whole. */
  private void addFile(String name, byte[] bytes) throws IOException {
    Files.move(Files.write(in.resolve(".draft"), bytes), in.resolve(name));
  }

  private List<String> output() throws IOException {
    List<String> lines = new ArrayList<>();
    for (File hour : out.toFile().listFiles()) {
      for (File part : hour.listFiles((folder, name) -> name.startsWith("part-"))) {
        lines.addAll(Files.readAllLines(part.toPath()));
      }
    }
    return lines;
  }
}
