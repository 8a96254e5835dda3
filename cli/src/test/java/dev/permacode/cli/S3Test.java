package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.harness.Model;
import dev.permacode.cli.harness.TestWorkers;
import dev.permacode.cli.harness.Workbench;
import dev.permacode.testkit.Cli.Running;
import dev.permacode.testkit.HttpProxy;
import dev.permacode.testkit.HttpProxy.Request;
import dev.permacode.testkit.Minio;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.TestCluster;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The commands, from and to a real MinIO. */
final class S3Test extends Workbench {
  private Minio minio;
  private HttpProxy proxy;
  private String bucket;
  private String lake;

  @BeforeEach
  void connect(TestCluster cluster) throws Exception {
    minio = Minio.shared();
    proxy = new HttpProxy(minio.endpoint());
    bucket = minio.newBucket();
    lake = "s3://" + bucket;
    create(cluster, new Model());
    cli = Minio.reaching(proxy.endpoint(), cli);
  }

  @AfterEach
  void close() throws Exception {
    if (proxy != null) {
      proxy.close();
    }
  }

  @Test
  void filesFoldersAndPatternsAreRead() throws Exception {
    upload("hour%3D1/a%2Bb%20c.csv", write("a.csv", "n,id\n1,ann\n2,bob\n"));
    upload("hour%3D1/t%253A/b.jsonl", write("b.jsonl", "{\"id\":\"cy\"}\n"));
    upload("hour%3D1/_SUCCESS", write("empty", ""));
    upload("hour%3D10/c.tsv", write("c.tsv", "id\ndee\n"));
    write("local/d.csv", "id\neve\n");

    run("load", lake + "/hour=1/", "local", "--column", "id", "--out", "out").succeeded();
    model.load(List.of("ann", "bob", "cy", "eve"));
    assertThat(lines("out/a+b c.csv")).contains("2,bob," + model.codes(List.of("bob")).getFirst());
    assertThat(lines("out/t%3A/b.jsonl").getFirst())
        .endsWith(model.codes(List.of("cy")).getFirst() + "}");

    assertThat(rows(lake + "/hour=*")).isEqualTo(4);
    assertThat(rows(lake + "/hour=1*/*.?sv", "local/d.csv")).isEqualTo(4);
    assertThat(rows(lake + "/hour=10/c.tsv")).isEqualTo(1);
  }

  @Test
  void aBackupIsKeptThere() throws Exception {
    List<String> values = users(5000, 0, 3000);
    loadAndCheck(values);
    run("backup", "--to", lake + "/backup").succeeded();
    loadAndCheck(List.of("later"));
    run("backup", "--to", lake + "/backup").succeeded();
    run("restore", "--from", lake + "/backup", "--check-only").succeeded();
    run("drop", "--confirm", dictionary).succeeded();

    run("restore", "--from", lake + "/backup").succeeded();
    run("resume").succeeded();
    assertThat(loadAndCheck(values).get("new").asLong()).isZero();
  }

  @Test
  void workersShareObjectsUnderTheirPrefix() throws Exception {
    List<String> values = users(4_000, 0, 3_000);
    upload("ours/in/a.txt", write("a.txt", values.subList(0, 2_000)));
    upload("ours/in/b.txt", write("b.txt", values.subList(2_000, 4_000)));
    upload("ours-not/c.txt", "a.txt");
    try (TestWorkers workers = new TestWorkers(cli)) {
      workers.start(2, "--root", lake + "/ours", "--backup-root", lake + "/safe");
      run("load", lake + "/ours-not", "--on-workers").failed(1, "--root");
      run("load", lake + "/ours/i*", "--on-workers", "--out", lake + "/ours/out").succeeded();
      run("backup", "--to", lake + "/safe/backup", "--on-workers").succeeded();
      run("drop", "--confirm", dictionary).succeeded();
      run("restore", "--from", lake + "/safe/backup", "--on-workers").succeeded();
    }
    model.load(values);
    assertThat(minio.curl(bucket + "/ours/out/b.txt").lines().toList())
        .isEqualTo(model.codes(lines("b.txt")));
    run("decode", lake + "/ours/out", "--out", "back").succeeded();
    assertThat(lines("back/a.txt")).isEqualTo(lines("a.txt"));
  }

  @Test
  void cutConnectionsChangeNoCode() throws Exception {
    List<String> plain = users(500_000, 0, 100_000);
    List<String> packed = users(100_000, 0, 200_000);
    upload("in/a.txt", write("a.txt", plain));
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(folder.resolve("b.gz")))) {
      Files.copy(folder.resolve(write("b.txt", packed)), out);
    }
    upload("in/b.txt.gz", "b.gz");
    cutAnswers(new Random(1));

    run("load", lake + "/in", "--out", lake + "/out").succeeded();
    List<String> all = new ArrayList<>(plain);
    all.addAll(packed);
    model.load(all);
    assertThat(download("out/a.txt")).isEqualTo(model.codes(plain));
    run("decode", lake + "/out/a.txt", "--out", lake + "/back").succeeded();
    assertThat(download("back/a.txt")).isEqualTo(plain);
    assertNothingIsUnfinished();
  }

  @Test
  void everyFileCommandReadsAndWritesThere() throws Exception {
    List<String> users = users(1000, 0, 300);
    loadAndCheck(users);
    run("export", "--out", lake + "/table").succeeded();
    run("encode", lake + "/table", "--column", "value", "--out", lake + "/coded").succeeded();
    run(
            "mark",
            lake + "/table",
            "--column",
            "value",
            "--code-column",
            "code",
            "--out",
            lake + "/marked")
        .succeeded();
    for (int run = 0; run < 2; run++) {
      cli.run("bitmap", lake + "/coded", "--column", "value_code", "--out", lake + "/users")
          .succeeded();
    }
    assertThat(cli.run("count", lake + "/users").succeeded().out()).isEqualTo(model.size() + "\n");
    assertNothingIsUnfinished();
  }

  /** The store has acted on the request at which the command dies. */
  @Test
  void aKilledLoadIsNeverReadAndItsRetryFinishesIt() throws Exception {
    List<String> first = users(100, 0, 100);
    List<String> second = users(100, 50, 200);
    upload("in/a.txt", write("a.txt", first));
    upload("in/b.txt", write("b.txt", second));
    model.load(Stream.concat(first.stream(), second.stream()).toList());
    Object[] load = {lake + "/in", "--id", "hour", "--out", lake + "/out"};
    for (String last :
        List.of("PUT .*/drafts/.*", "PUT .*/log/.*", "POST .*uploadId.*", "DELETE .*/drafts/.*")) {
      CompletableFuture<Running> command = new CompletableFuture<>();
      proxy.follow(
          request -> {
            byte[] answer = request.forward();
            if (request.line().matches(last)) {
              command.join().close();
            }
            return answer;
          });
      command.complete(start("load", load));
      assertThat(command.join().await().status()).as(last).isEqualTo(128 + 9);
      proxy.follow(Request::forward);
      cli.run("bitmap", lake + "/out", "--out", "users").failed(1, "incomplete");
    }
    run("load", load).succeeded();
    assertThat(download("out/a.txt")).isEqualTo(model.codes(first));
    assertThat(download("out/b.txt")).isEqualTo(model.codes(second));
    cli.run("bitmap", lake + "/out", "--out", "users").succeeded();
    assertThat(committedLoads()).containsExactly("hour");
  }

  @Test
  void aPrefixWithNoObjectsIsAnEmptyHour() throws Exception {
    run("load", lake + "/hour=7").failed(1);
    run("load", lake + "/hour=7/a.csv", "--allow-empty").failed(1, "no such file");
    run("load", lake + "/hour=7", "--allow-empty", "--out", lake + "/out").succeeded();
    assertThat(committedLoads()).hasSize(1);
  }

  @Test
  void aPolicyMayAllowOnlyOnePrefix() throws Exception {
    upload("org/team/in/a.txt", write("a.txt", "ann\n"));
    proxy.follow(
        request ->
            request.line().matches(".*(/org/team/|prefix=org%2Fteam%2F).*")
                ? request.forward()
                : HttpProxy.answer(403, ""));
    run("load", lake + "/org/team/in", "--out", lake + "/org/team/out").succeeded();
    run("decode", lake + "/org/team/out", "--out", "back").succeeded();
    assertThat(lines("back/a.txt")).containsExactly("ann");
    run("load", "a.txt", "--out", lake + "/org/other").failed(1, "permission denied");
    assertThat(committedLoads()).hasSize(1);
  }

  @Test
  void thePagesExampleRuns(TestCluster cluster) throws Exception {
    upload("events/hour%3D7/a.csv", write("a.csv", "user_id,n\nann,1\nbob,2\n"));
    upload("events/hour%3D8/a.csv", write("a.csv", "user_id,n\nbob,1\ncy,2\n"));
    Page.read("docs/s3.md")
        .replacing("s3://lake", lake)
        .replacing("create user_id", "create p" + dictionary)
        .replacing("load user_id", "load p" + dictionary)
        .runShell(Minio.reaching(minio.endpoint(), cluster.cli(folder)));
  }

  @Test
  void anObjectThatIsReplacedDuringALoadCommitsNothing() throws Exception {
    upload("a.txt", write("a.txt", users(100_000, 0, 1000)));
    write("a.txt", users(100_000, 1000, 2000));
    proxy.follow(
        request -> {
          byte[] answer = request.forward();
          if (request.line().matches("GET .*/a.txt .*")) {
            upload("a.txt", "a.txt");
          }
          return answer;
        });
    run("load", lake + "/a.txt").failed(1, "changed while it was being read");
    assertThat(committedLoads()).isEmpty();
  }

  @Test
  void eachMistakeIsNamed() throws Exception {
    upload("a.txt", write("a.txt", "ann\n"));
    upload("t/_delta_log/0.json", "a.txt");
    upload("t/day%3D1/a.txt", "a.txt");
    String file = lake + "/a.txt";
    run("load", "s3://").failed(1, "names no bucket");
    run("load", "s3://no-such-bucket/a").failed(1, "no such bucket");
    run("load", lake + "/hour=7").failed(1, "no such file");
    run("load", lake + "/t/day=1").failed(1, "Delta table");
    cli.with("AWS_SECRET_ACCESS_KEY", "wrong")
        .run("load", dictionary, file)
        .failed(1, "refuses these keys");
    cli.inShell("unset AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY; \"$@\"")
        .run("load", dictionary, file)
        .failed(1, "Set AWS_ACCESS_KEY_ID");
    proxy.follow(_ -> new byte[0]);
    cli.with("AWS_MAX_ATTEMPTS", 2).run("load", dictionary, file).failed(1, "no answer came");
    assertThat(committedLoads()).isEmpty();
  }

  /** One answer in five is cut, after the store has acted. */
  private void cutAnswers(Random random) {
    proxy.follow(
        request -> {
          byte[] answer = request.forward();
          return random.nextInt(5) > 0
              ? answer
              : Arrays.copyOf(answer, random.nextInt(answer.length));
        });
  }

  private long rows(String... paths) throws Exception {
    return run("load", List.of(paths), "--column", "id", "--json").json().get("rows").asLong();
  }

  private List<String> download(String key) throws Exception {
    return minio.curl(bucket + "/" + key).lines().toList();
  }

  private void assertNothingIsUnfinished() throws Exception {
    assertThat(minio.curl(bucket + "?list-type=2")).doesNotContain("/drafts/", "/open/");
  }

  private void upload(String escapedKey, String file) throws Exception {
    minio.curl(bucket + "/" + escapedKey, "-T", folder.resolve(file));
  }
}
