package dev.permacode.iceberg.commands;

import static dev.permacode.iceberg.commands.TestLake.name;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Result;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real commands on a lake and a dictionary of the test's own. Most run in the cluster's warm
 * worker.
 */
abstract class TableWorkbench {
  /** One node is enough, since no test here is about the cluster. */
  @SuppressWarnings("NullAway.Init")
  @AutoClose
  static TestCluster cluster;

  @TempDir Path folder;
  @AutoClose TestLake lake;
  Cli cli;
  String users;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.of(1);
  }

  @BeforeEach
  void createLake() throws Exception {
    lake = new TestLake(folder, folder.resolve("tables").toString());
    cli =
        cluster
            .cli(folder)
            .with("PYICEBERG_CATALOG__LAKE__URI", lake.uri)
            .with("PYICEBERG_CATALOG__LAKE__WAREHOUSE", lake.warehouse);
    users = createDictionary("bytes");
  }

  String createDictionary(String kind) throws Exception {
    String name = "d-" + UUID.randomUUID();
    cli.run("create", name, "--as", kind, "--replicas", 1).succeeded();
    return name;
  }

  /** The words of a load from events to coded. */
  List<Object> loading(Object... options) {
    return List.of(
        "load", users, name("events"), "--column", "uid", "--out", name("coded"), List.of(options));
  }

  Result load(Object... options) throws Exception {
    return cli.run(loading(options));
  }

  /** By way of files, so that no table has a say in it. */
  List<String> withCodes(String dictionary, String... values) throws Exception {
    List<String> codes =
        cli.start("encode", dictionary, "-", "--out", "-")
            .feed(String.join("\n", values) + "\n")
            .await()
            .succeeded()
            .out()
            .lines()
            .toList();
    return IntStream.range(0, values.length).mapToObj(i -> values[i] + " " + codes.get(i)).toList();
  }
}
