package dev.permacode.cli;

import static dev.permacode.cli.harness.TestWorkers.batchesOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.TestWorkers;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** Jobs whose results are put together from several workers', and must be those of one process. */
@Execution(ExecutionMode.SAME_THREAD)
final class SharedWorkTest extends Workbench {
  private static TestCluster cluster;
  private TestWorkers workers;
  private List<Running> running;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.of(1);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void startWorkers() throws Exception {
    create(cluster, new Model(), "--replicas", 1);
    Files.createDirectories(folder.resolve("lake/in"));
    workers = new TestWorkers(cli);
    running = workers.start(2, "--root", "lake");
  }

  @AfterEach
  void stopWorkers() throws Exception {
    workers.close();
  }

  private void writeTable(String name, String columns, int from, int to) throws Exception {
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement()) {
      statement.execute(
          "COPY (SELECT %s FROM range(%d, %d) AS t(i)) TO '%s'"
              .formatted(columns, from, to, folder.resolve("lake/in/" + name)));
    }
  }

  private void assertSameFiles(String one, String other) throws Exception {
    Predicate<String> isResult = name -> !name.startsWith("_") || name.contains("invalid");
    List<String> names = filesIn(one).stream().filter(isResult).toList();
    assertThat(names).isNotEmpty().isEqualTo(filesIn(other).stream().filter(isResult).toList());
    for (String name : names) {
      assertThat(folder.resolve(one + "/" + name))
          .hasSameBinaryContentAs(folder.resolve(other + "/" + name));
    }
  }

  @Test
  void aLargeFileIsReadBySectionsAndHasOneOutput() throws Exception {
    String devices = dictionary + "-devices";
    cli.run("create", devices, "--replicas", 1, "--as", "integer", "--max-invalid", "1%")
        .succeeded();
    String columns =
        "if(i % 9 = 0, NULL, md5((i % 300007)::TEXT)) AS u, if(i % 250000 = 7, 'junk', (i % 1000)::TEXT) AS d";
    writeTable("large.parquet", columns, 0, 800_000);
    writeTable("small.parquet", columns, 0, 10);
    List<String> job =
        List.of("lake/in", "--column", "u", "--also", devices + "=d", "--id", "hour", "--json");

    JsonNode report = run("load", job, "--on-workers", "--out", "lake/shared").json();
    assertThat(report.get("rows").asLong()).isEqualTo(800_010);
    // Two halves, the small file, and the large one's output.
    assertThat(batchesOf(running.get(0)) + batchesOf(running.get(1))).isGreaterThanOrEqualTo(4);
    run("load", job, "--out", "lake/alone").succeeded();
    assertSameFiles("lake/shared", "lake/alone");
    assertThat(run("load", job, "--out", "lake/shared").json().get("replayed").asBoolean())
        .isTrue();

    run("encode", job, "--missing", "null", "--on-workers", "--out", "lake/encoded").succeeded();
    assertThat(folder.resolve("lake/encoded/large.parquet"))
        .hasSameBinaryContentAs(folder.resolve("lake/alone/large.parquet"));
    writeTable("large.parquet", "if(i = 700000, md5('new'), md5('1')) AS u", 0, 800_000);
    run("encode", "lake/in/large.parquet", "--on-workers", "--out", "lake/none")
        .failed(1, "row 700001");
  }

  @Test
  void theSectionsOfAWorkerThatDiesAreRedone() throws Exception {
    writeTable("large.parquet", "md5(i::TEXT) AS u", 0, 800_000);
    try (Running load = start("load", "lake/in", "--on-workers", "--out", "lake/shared")) {
      // The third batch is the output, whose writer then needs the other's codes.
      Cli.waitUntil(() -> batchesOf(running.get(0)) + batchesOf(running.get(1)) >= 3);
      running.get(batchesOf(running.get(0)) > 1 ? 1 : 0).close();
      load.await().succeeded();
    }
    run("load", "lake/in", "--out", "lake/alone").succeeded();
    run("decode", "lake/shared", "--column", "u_code", "--values-only", "--out", "a").succeeded();
    run("decode", "lake/alone", "--column", "u_code", "--values-only", "--out", "b").succeeded();
    assertSameFiles("a", "b");
  }

  @Test
  void bitmapsAreMadeAndRolledUp() throws Exception {
    String columns =
        "if(i % 11 = 0 OR i % 7 = 6, NULL, 1 + i * 37 % 4000000) AS c, nullif(i % 7, 0) AS g, 'day' || (i // 300000) AS d";
    writeTable("a.parquet", columns, 0, 500_000);
    writeTable("b.csv", columns, 400_000, 700_000);
    List<List<String>> jobs =
        List.of(
            List.of("lake/in", "--column", "c", "--by", "g", "--by", "d", "--table"),
            List.of("lake/in", "--column", "c", "--by", "g"),
            List.of("lake/alone/0", "--by", "d"));
    for (int i = 0; i < jobs.size(); i++) {
      assertThat(
              cli.run("bitmap", jobs.get(i), "--json", "--on-workers", "--out", "shared/" + i)
                  .json())
          .isEqualTo(cli.run("bitmap", jobs.get(i), "--json", "--out", "lake/alone/" + i).json());
      assertSameFiles("shared/" + i, "lake/alone/" + i);
    }

    run("load", write("ids.txt", "a\nb\n"), "--out", "lake/codes").succeeded();
    write("lake/codes/ids.txt", "1\n1\n");
    cli.run("bitmap", "lake/codes", "--on-workers", "--out", "changed").failed(1, "ids.txt");
  }

  @Test
  void anImportIsCheckedAcrossWorkers() throws Exception {
    writeTable("a.csv", "md5(i::TEXT) AS value, i AS code", 1, 60_000);
    writeTable("b.csv", "md5(i::TEXT) AS value, if(i = 50000, 110000, i) AS code", 50_000, 110_000);
    run("import", "lake/in", "--on-workers").failed(1, "Values with two codes: 1.");

    writeTable("b.csv", "md5(i::TEXT) AS value, i AS code", 50_000, 110_000);
    JsonNode report = run("import", "lake/in", "--on-workers", "--json").json();
    assertThat(report.get("rows").asLong()).isEqualTo(119_999);
    assertThat(report.get("new").asLong()).isEqualTo(109_999);
    assertThat(batchesOf(running.get(0)) + batchesOf(running.get(1))).isGreaterThanOrEqualTo(4);
    assertThat(run("import", "lake/in", "--json").json().get("known").asLong()).isEqualTo(109_999);
  }
}
