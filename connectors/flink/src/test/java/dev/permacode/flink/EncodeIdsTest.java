package dev.permacode.flink;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.client.Dictionary;
import dev.permacode.client.Permacode;
import dev.permacode.client.Snapshot;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

@ExtendWith(SharedCluster.class)
final class EncodeIdsTest {
  private static final int ROWS_PER_FILE = 30_000;
  private static final int IDS = 40_000;

  @TempDir Path in;
  @TempDir Path out;

  @Test
  void everyRowGetsItsCodeOnceThoughATaskManagerDies(TestCluster cluster) throws Exception {
    Configuration settings = new Configuration();
    Stream.of(
            "rest.bind-address",
            "rest.address",
            "jobmanager.bind-host",
            "taskmanager.bind-host",
            "taskmanager.host")
        .forEach(key -> settings.setString(key, "127.0.0.1"));
    try (Permacode client = Permacode.connect(cluster.address());
        MiniCluster flink =
            new MiniCluster(
                new MiniClusterConfiguration.Builder()
                    .setConfiguration(settings)
                    .withRandomPorts()
                    .setNumSlotsPerTaskManager(2)
                    .build())) {
      Dictionary dictionary = client.create("streamed");
      StreamExecutionEnvironment job = new StreamExecutionEnvironment(settings).setParallelism(2);
      EncodeIds.define(job, cluster.address(), "streamed", forFlink(in), forFlink(out));
      flink.start();
      flink.submitJob(job.getStreamGraph().getJobGraph()).join();

      addFile(0);
      Cli.waitUntil(() -> output().size() == ROWS_PER_FILE);
      addFile(1);
      Cli.waitUntil(() -> dictionary.latest().size() > ROWS_PER_FILE);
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

  private static org.apache.flink.core.fs.Path forFlink(Path folder) {
    return new org.apache.flink.core.fs.Path(folder.toUri());
  }

  private static List<String> ids(int from, int to) {
    return IntStream.range(from, to).mapToObj(row -> "user-" + row % IDS).toList();
  }

  /** Flink passes over a hidden file, so it sees this one only when it is whole. */
  private void addFile(int number) throws IOException {
    Path draft =
        Files.write(
            in.resolve(".draft"), ids(number * ROWS_PER_FILE, (number + 1) * ROWS_PER_FILE));
    Files.move(draft, in.resolve(number + ".txt"));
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
