package dev.permacode.cli.harness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Running;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Real workers that take a cluster's jobs. Closing this kills and drains them. */
public final class TestWorkers implements AutoCloseable {
  private final Cli cli;
  private final List<Running> started = new ArrayList<>();

  public TestWorkers(Cli cli) {
    this.cli = cli;
  }

  /** Returns once the cluster lists them. */
  public List<Running> start(int count, Object... options) throws Exception {
    return startFrom(cli, count, options);
  }

  /** The same, with another folder or environment. */
  public List<Running> startFrom(Cli shell, int count, Object... options) throws Exception {
    List<Running> workers = new ArrayList<>();
    while (workers.size() < count) {
      workers.add(shell.start("worker", "--memory", "512m", List.of(options)));
    }
    started.addAll(workers);
    for (Running worker : workers) {
      Cli.waitUntil(
          () -> {
            String log = Files.readString(worker.err());
            assertThat(worker.process().isAlive()).as(log).isTrue();
            return log.contains("Taking the cluster's work");
          });
    }
    return workers;
  }

  /** How many batches it has begun to read. */
  public static long batchesOf(Running worker) throws IOException {
    return Files.readAllLines(worker.err()).stream()
        .filter(line -> line.contains(": Reading "))
        .count();
  }

  public List<JsonNode> listed() throws Exception {
    return cli.run("status", "--json").json().get("workers").valueStream().toList();
  }

  @Override
  public void close() throws Exception {
    started.forEach(Running::close);
    for (JsonNode worker : listed()) {
      cli.run("drain", worker.get("address").asString()).succeeded();
    }
    assertThat(listed()).isEmpty();
  }
}
