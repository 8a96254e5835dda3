package dev.permacode.cli;

import static dev.permacode.cli.harness.TestWorkers.batchesOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.TestWorkers;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** Jobs whose files the cluster's workers share. */
@Execution(ExecutionMode.SAME_THREAD)
final class OnWorkersTest extends Workbench {
  private static TestCluster cluster;
  private TestWorkers workers;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.of(3);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void createDictionary() throws Exception {
    create(cluster, new Model());
    Files.createDirectory(folder.resolve("lake"));
    workers = new TestWorkers(cli);
  }

  @AfterEach
  void stopWorkers() throws Exception {
    workers.close();
  }

  /** Returns how many strings are new. Neighbouring files overlap, and each has some of its own. */
  private long writeHour(int files, int rows) throws IOException {
    List<String> all = new ArrayList<>();
    for (int file = 0; file < files; file++) {
      all.addAll(
          lines(
              write(
                  "lake/in/" + file + ".txt",
                  users(rows, file * rows / 2, file * rows / 2 + rows))));
    }
    return model.load(all);
  }

  private void assertCoded(String out) throws IOException {
    assertThat(dataFilesIn(out)).isEqualTo(dataFilesIn("lake/in"));
    for (String file : dataFilesIn(out)) {
      assertThat(lines(out + "/" + file)).isEqualTo(model.codes(lines("lake/in/" + file)));
    }
  }

  @Test
  void workersLoadEncodeAndDecode() throws Exception {
    List<Running> both = workers.start(2, "--root", "lake");
    long added = writeHour(7, 20_000);
    List<String> load =
        List.of("lake/in", "--on-workers", "--id", "hour", "--out", "lake/out", "--json");
    JsonNode report = run("load", load).json();
    assertThat(report.get("new").asLong()).isEqualTo(added);
    assertThat(report.get("rows").asLong()).isEqualTo(140_000);
    assertCoded("lake/out");
    assertThat(batchesOf(both.get(0))).isPositive();
    assertThat(batchesOf(both.get(1))).isPositive();

    assertThat(run("load", load).json().get("replayed").asBoolean()).isTrue();
    run("load", "lake/in", "--id", "hour", "--out", "lake/out").succeeded();
    run("encode", "lake/in", "--on-workers", "--out", "lake/again").succeeded();
    assertCoded("lake/again");
    run("decode", "lake/out", "--on-workers", "--out", "lake/values").succeeded();
    for (String file : dataFilesIn("lake/in")) {
      assertThat(lines("lake/values/" + file)).isEqualTo(lines("lake/in/" + file));
    }

    write("lake/in/late.txt", "nobody-yet\n");
    run("load", "lake/in", "--on-workers", "--id", "hour").failed(1, "another id");
    run("encode", "lake/in", "--on-workers", "--out", "lake/missing").failed(1, "late.txt, row 1");
    assertThat(
            run("load", "lake/in", "--on-workers", "--dry-run", "--json")
                .json()
                .get("new")
                .asLong())
        .isEqualTo(1);
    assertThat(committedLoads()).containsExactly("hour");
  }

  @Test
  void severalColumnsAndInvalidRowsComeOutAsFromOneProcess() throws Exception {
    workers.start(2, "--root", "lake");
    String devices = dictionary + "-devices";
    cli.run("create", devices, "--as", "integer", "--max-invalid", "50%").succeeded();
    for (int file = 0; file < 4; file++) {
      write(
          "lake/in/day=%d/a.csv".formatted(file),
          "user;device\n" + "u%1$d;%1$d\nu9;junk%1$d\nNONE;7\n".formatted(file).repeat(file + 1));
    }
    List<String> options =
        List.of(
            "lake/in",
            "--column",
            "user",
            "--also",
            devices + "=device",
            "--delimiter",
            ";",
            "--null",
            "NONE",
            "--encoding",
            "latin1",
            "--json");
    JsonNode shared = run("load", options, "--on-workers", "--out", "lake/load/shared").json();
    run("load", options, "--out", "lake/load/alone").succeeded();
    run("encode", options, "--missing", "null", "--on-workers", "--out", "lake/encode/shared")
        .succeeded();
    run("encode", options, "--missing", "null", "--out", "lake/encode/alone").succeeded();

    assertThat(shared.get("nulls").asLong()).isEqualTo(10);
    assertThat(shared.get("also").get(0).get("invalid").asLong()).isEqualTo(10);
    for (String out : List.of("lake/load", "lake/encode")) {
      assertThat(contentsOf(out + "/shared")).hasSize(5).isEqualTo(contentsOf(out + "/alone"));
    }
  }

  @Test
  void workersBackUpAndRestoreThoughOneDies() throws Exception {
    Files.createDirectory(folder.resolve("safe"));
    List<Running> both = workers.start(2, "--root", "lake", "--backup-root", "safe");
    writeHour(2, 20_000);
    run("load", "lake/in").succeeded();

    run("backup", "--to", "lake/b", "--on-workers").failed(1, "under a --backup-root");
    run("backup", "--to", "safe/b", "--on-workers").succeeded();
    // The command alone would have put so few strings in one file.
    assertThat(filesIn("safe/b").stream().filter(it -> it.endsWith(".strings"))).hasSize(4);
    String part = "safe/b/" + filesIn("safe/b").getFirst();
    run("load", part, "--format", "txt", "--on-workers").failed(1, "under a --root");
    cli.run("worker", "--root", "safe").failed(2, "which is a backup");
    cli.run("worker", "--root", "lake", "--backup-root", "lake/in").failed(2, "overlaps");
    cli.run("worker", "--root", "lake/in", "--backup-root", "lake").failed(2, "overlaps");

    run("backup", "--to", "safe/erased", "--on-workers").succeeded();
    run("load", write("gone.txt", List.of(user(1_000_003)))).succeeded();
    run("backup", "--to", "safe/erased", "--on-workers").succeeded();
    run("erase", "gone.txt", "--confirm", dictionary, "--purge-within", "1d").succeeded();
    assertThat(
            run("backup", "--to", "safe/erased", "--on-workers", "--json")
                .json()
                .get("bytes")
                .asLong())
        .isBetween(1L, 1000L);
    run("restore", "--from", "safe/erased", "--check-only").succeeded();

    run("backup", "--to", "lake/later").succeeded();
    String stray = "lake/later/" + filesIn("lake/later").getFirst();
    run("load", stray, "--format", "txt", "--on-workers").failed(1, "in a backup");

    run("drop", "--confirm", dictionary).succeeded();
    both.getFirst().close();
    byte[] sound = Files.readAllBytes(folder.resolve(part));
    write(part, "short");
    run("restore", "--from", "safe/b", "--on-workers").failed(1, "The worker at", "is damaged");
    Files.write(folder.resolve(part), sound);
    run("restore", "--from", "safe/b", "--on-workers").succeeded();
    run("encode", "lake/in", "--out", "lake/out").succeeded();
    assertCoded("lake/out");
  }

  @Test
  void twoSpellingsAreRefusedThoughNoWorkerSeesBoth() throws Exception {
    workers.start(2, "--root", "lake");
    List<String> ids = IntStream.range(0, 500).mapToObj(i -> user(5 * i + 3)).toList();
    write("lake/in/lower.txt", ids);
    write("lake/in/upper.txt", ids.stream().map(id -> id.toUpperCase(Locale.ROOT)).toList());
    run("load", "lake/in", "--on-workers").failed(1, "spell");
    assertThat(committedLoads()).isEmpty();
  }

  private List<List<String>> contentsOf(String out) throws IOException {
    List<List<String>> contents = new ArrayList<>();
    for (String file : filesIn(out)) {
      if (file.endsWith(".csv") || file.contains("invalid")) {
        contents.add(lines(out + "/" + file));
      }
    }
    return contents;
  }

  @Test
  void theSharesOfAPausedWorkerAndOfOneThatDiesAfterReadingAreRedone() throws Exception {
    List<Running> all = workers.start(3, "--root", "lake");
    long added = writeHour(3, 400_000);
    try (Running load = start("load", "lake/in", "--on-workers", "--out", "lake/out", "--json")) {
      Cli.waitUntil(() -> batchesOf(all.get(0)) > 0);
      all.get(0).signal("STOP");
      Cli.waitUntil(() -> batchesOf(all.get(1)) + batchesOf(all.get(2)) >= 3);
      // It has finished its first batch, and now has a second.
      all.get(batchesOf(all.get(1)) > 1 ? 1 : 2).close();
      assertThat(load.await().json().get("new").asLong()).isEqualTo(added);
    }
    all.get(0).signal("CONT");
    assertCoded("lake/out");
    run("encode", "lake/in", "--on-workers", "--out", "lake/again").succeeded();
    assertCoded("lake/again");
    assertThat(workers.listed()).hasSize(3);
  }

  @Test
  void aMachineThatIsLostWithTheLeaderOnItCostsOnlyTime() throws Exception {
    List<Running> both = workers.start(2, "--root", "lake");
    long added = writeHour(2, 400_000);
    String leader = cli.run("status", "--json").json().get("leader").asString();
    try (Running load = start("load", "lake/in", "--on-workers", "--out", "lake/out", "--json")) {
      Cli.waitUntil(() -> batchesOf(both.get(0)) > 0);
      both.get(0).close();
      Cli.waitUntil(() -> batchesOf(both.get(1)) > 1);
      cluster.signal("KILL", List.of(cluster.address().split(",", -1)).indexOf(leader));
      assertThat(load.await().json().get("new").asLong()).isEqualTo(added);
    } finally {
      cluster.start().succeeded();
    }
    assertCoded("lake/out");
  }

  @Test
  void workersStayUnderTheirRoots() throws Exception {
    write("lake/in/a.txt", "a\n");
    write("secret/b.txt", "b\n");
    run("load", "lake/in", "--on-workers").failed(1, "no workers");
    cli.run("worker", "--root", cluster.folder()).failed(2, "a node's folder");
    cli.run("worker", "--root", "absent").failed(2, "not a folder");
    workers.start(1, "--root", "lake");

    run("load", "secret", "--on-workers").failed(1, "--root");
    run("load", "lake/../secret", "--on-workers").failed(1, "--root");
    run("load", "lake/in", "--on-workers", "--out", "lakeside").failed(1, "--root");
    Path link =
        Files.createSymbolicLink(folder.resolve("lake/in/b.txt"), folder.resolve("secret/b.txt"));
    run("load", "lake/in", "--on-workers").failed(1, "b.txt", "--root");
    Files.delete(link);
    write("lake/node/data/identity", "");
    run("load", write("lake/node/data/c.txt", "c\n"), "--on-workers").failed(1, "a node's folder");
    assertThat(committedLoads()).isEmpty();

    run("load", write("lake/deep/sub/a.txt", "a\n")).succeeded();
    Files.createDirectory(folder.resolve("lake/out"));
    Files.createSymbolicLink(
        folder.resolve("lake/out/sub"), Files.createDirectory(folder.resolve("beside")));
    run("encode", "lake/deep", "--on-workers", "--out", "lake/out").failed(1, "--root");
    assertWroteNothing("beside");
  }

  @Test
  void withTlsAnyJobNeedsACredentialThatMayLoad() throws Exception {
    try (TestCluster secure = TestCluster.of(1, "--tls", "--no-worker")) {
      Path keys = secure.folder().resolve("credentials");
      Cli admin = secure.cli(folder).with("PERMACODE_CREDENTIAL", keys.resolve("admin.pem"));
      admin.run("create", "d", "--replicas", 1).succeeded();
      try (TestWorkers guarded = new TestWorkers(admin)) {
        guarded.start(1, "--root", "lake", "--credential", keys.resolve("node.pem"));
        admin
            .run(
                "load",
                "d",
                write("lake/a.txt", "a\n"),
                "--on-workers",
                "--out",
                "lake/out",
                "--credential",
                keys.resolve("load.pem"))
            .succeeded();
        admin
            .run(
                "decode",
                "d",
                "lake/out",
                "--on-workers",
                "--out",
                "lake/values",
                "--credential",
                keys.resolve("read.pem"))
            .failed(1, "'load'");
        admin
            .run(
                "credential",
                "issue",
                "other",
                "--role",
                "load",
                "--dictionary",
                "e",
                "--root",
                folder.toRealPath(),
                "--dir",
                keys)
            .succeeded();
        admin
            .run("credential", "issue", "blind", "--role", "load", "--no-decode", "--dir", keys)
            .succeeded();
        List<String> decode =
            List.of(
                "decode", "d", "lake/out", "--on-workers", "--out", "lake/values", "--credential");
        admin.run(decode, keys.resolve("other.pem")).failed(1, "only for these");
        admin.run(decode, keys.resolve("blind.pem")).failed(1, "--no-decode");
        assertWroteNothing("lake/values");

        List<Object> forD = List.of("--role", "load", "--dictionary", "d", "--dir", keys);
        admin.run("credential", "issue", "rootless", forD).succeeded();
        admin.run("credential", "issue", "team", forD, "--root", "lake").failed(2, "in full");
        admin
            .run(
                "credential",
                "issue",
                "team",
                forD,
                "--root",
                folder.toRealPath().resolve("lake/team=a,b"))
            .succeeded();
        Cli team = admin.with("PERMACODE_CREDENTIAL", keys.resolve("team.pem"));
        List<String> load = List.of("load", "d", "--on-workers");
        String own = write("lake/team=a,b/b.txt", "b\n");
        admin
            .run(load, own, "--credential", keys.resolve("rootless.pem"))
            .failed(1, "issued with a --root");
        team.run(load, "lake/a.txt").failed(1, "the credential's --root");
        team.run(load, own, "--out", "lake/others").failed(3, "the credential's --root");
        team.run(load, own, "--out", "lake/team=a,b/out").succeeded();
        team.run(load, own, "--own-files", "--expect-workers", 1).succeeded();
        assertThat(admin.run("versions", "d", "--json").json().findValuesAsString("credential"))
            .endsWith("team", "team");
      }
    }
  }

  @Test
  void withOwnFilesEveryWorkerMustTakePart() throws Exception {
    write("lake/a/in/0.txt", users(5_000, 0, 5_000));
    write("lake/b/in/1.txt", users(5_000, 2_000, 7_000));
    Files.createDirectory(folder.resolve("lake/out"));
    workers.start(1, "--root", "lake/a", "--root", "lake/out");
    workers.start(1, "--root", "lake/b", "--root", "lake/out").getFirst().close();
    String lost = workers.listed().getLast().get("address").asString();
    List<String> load =
        List.of(
            "lake/a/in",
            "lake/b/in",
            "--out",
            "lake/out/hour",
            "--json",
            "--on-workers",
            "--own-files",
            "--expect-workers");

    run("load", load, 2).failed(1, lost, "committed nothing");
    cli.run("bitmap", "lake/out", "--out", "day").failed(1, "lake/out/hour");
    run("load", load, 2, "--dry-run").failed(2, "--dry-run");
    run("load", load, 1).failed(1, "the cluster lists 2");
    workers.start(1, "--root", "lake/b", "--root", "lake/out");
    run("load", load, 2, "--max-new", 5).failed(1, "--max-new");
    Path broken = folder.resolve(write("lake/b/in/2.txt.gz", "not gzip"));
    run("load", load, 2).failed(1, "2.txt.gz");
    new GZIPOutputStream(Files.newOutputStream(broken)).close();
    assertThat(committedLoads()).isEmpty();

    JsonNode report = run("load", load, 2).json();
    List<String> all = new ArrayList<>(lines("lake/a/in/0.txt"));
    all.addAll(lines("lake/b/in/1.txt"));
    assertThat(report.get("new").asLong()).isEqualTo(model.load(all));
    assertThat(report.get("rows").asLong()).isEqualTo(10_000);
    assertThat(lines("lake/out/hour/1.txt")).isEqualTo(model.codes(lines("lake/b/in/1.txt")));
    assertThat(run("load", load, 2).json().get("replayed").asBoolean()).isTrue();
    run("decode", "lake/out/hour", "--out", "values").succeeded();
    assertThat(lines("values/0.txt")).isEqualTo(lines("lake/a/in/0.txt"));
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "PERMACODE_PYTHON", matches = ".+")
  void aLoadOfAParquetFileThatWorkersShareCanBeRunAgain() throws Exception {
    List<Running> both = workers.start(2, "--root", "lake");
    String script =
        """
        import pyarrow as pa, pyarrow.parquet as pq
        users = ["user-%dx" % (i % 20000) for i in range(400000)]
        pq.write_table(pa.table({"user": users}), "lake/a.parquet", row_group_size=200000)
        """;
    cli.launchedBy(System.getenv("PERMACODE_PYTHON")).run("-c", script).succeeded();
    List<String> load = List.of("lake/a.parquet", "--on-workers", "--id", "hour", "--json");
    run("load", load).succeeded();
    assertThat(batchesOf(both.get(0)) + batchesOf(both.get(1))).isGreaterThan(1);

    for (int rerun = 0; rerun < 2; rerun++) {
      assertThat(run("load", load, "--out", "lake/out").json().get("rows").asLong())
          .isEqualTo(400_000);
    }
    // It checks each row's code against its value.
    run("mark", "lake/out", "--column", "user", "--out", "marked").succeeded();
  }
}
