package dev.permacode.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.cli.support.Folders;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.HttpProxy;
import dev.permacode.testkit.Minio;
import dev.permacode.testkit.Ports;
import dev.permacode.testkit.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The witness in real folders, and in S3. The simulator's WitnessTest has its rules. */
class WitnessOptionTest {
  @TempDir Path folder;
  private final String address = "127.0.0.1:" + Ports.reserve();

  /** A client that remembers nothing, as in a new container. */
  private Cli stranger(String cluster) throws Exception {
    return Cli.in(folder)
        .with("PERMACODE_CLUSTER", cluster)
        .with("XDG_STATE_HOME", Files.createTempDirectory(folder, "state"));
  }

  private Cli.Result load(String cluster, String value, Object... more) throws Exception {
    return stranger(cluster)
        .start("load", "d", "-", "--out", "-", "--memory", "256m", List.of(more))
        .feed(value + "\n")
        .await();
  }

  private List<String> node(String data) {
    return List.of(
        "node", "--data", data, "--listen", address, "--seeds", address, "--memory=256m");
  }

  private Cli.Running start(String data) throws Exception {
    return Cli.in(folder).with("XDG_STATE_HOME", folder.resolve("state")).start(node(data));
  }

  private static void stop(Cli.Running node) throws Exception {
    node.signal("TERM").await();
  }

  @Test
  void onLoopbackARestoreAndASecondInitShowWithNoOption() throws Exception {
    try (Cli.Running node = start("n")) {
      stranger(address).run("init", "--timeout", 300).succeeded();
      stranger(address).run("create", "d", "--replicas", 1, "--shards", 1).succeeded();
      stop(node);
    }
    // With hard links the log is the very same file again, as after a snapshot of the device.
    Cli.in(folder).launchedBy("cp").run("-al", "n", "snapshot").succeeded();
    try (Cli.Running node = start("n")) {
      assertThat(load(address, "banana", "--timeout", 300).succeeded().out()).isEqualTo("1\n");
      stop(node);
    }
    // So it is if the node had another first seed then.
    Path witnesses = folder.resolve("state/permacode/witness");
    Files.move(witnesses.resolve(address.replace(':', '-')), witnesses.resolve("127.0.0.1-1"));
    try (Cli.Running node = start("snapshot")) {
      load(address, "cherry", "--timeout", 300).failed(1, "the witness", "codes up to 1");
      stop(node);
    }
    try (Cli.Running node = start("empty")) {
      String refusal = stranger(address).run("init", "--timeout", 300).failed(1).err();
      stranger(address).run("init", "--confirm", "yes").failed(1, "knows a cluster");
      String token = refusal.replaceAll("(?s).*--confirm (\\w+).*", "$1");
      stranger(address).run("init", "--confirm", token).succeeded();
      stop(node);
    }
    for (String gone : List.of("n", "snapshot", "empty")) {
      Folders.delete(folder.resolve(gone));
    }
    try (Cli.Running _ = start("new")) {
      stranger(address).run("init", "--timeout", 300).succeeded();
    }
  }

  @Test
  void aNamedOneIsRememberedAndOnlyResumeChangesIt() throws Exception {
    Path witness = Files.createDirectory(folder.resolve("witness"));
    try (TestCluster cluster = TestCluster.of(1, "--witness", witness)) {
      Cli cli = stranger(cluster.address());
      cli.run("create", "d", "--replicas", 1, "--shards", 1).succeeded();
      cluster.stop().succeeded();
      cluster.start().succeeded();
      assertThat(cli.run("status", "--json").json().get("witness").asString()).isEqualTo("up");

      Files.move(witness, folder.resolve("unmounted"));
      assertThat(cli.run("status").out()).contains("Loads wait for the witness");
      load(cluster.address(), "apple", "--timeout", 2).failed(1, "witness");
      Files.move(folder.resolve("unmounted"), witness);
      assertThat(load(cluster.address(), "apple").succeeded().out()).isEqualTo("1\n");

      cluster.stop().succeeded();
      cluster
          .start("--witness", Files.createDirectory(folder.resolve("another")))
          .failed(1, "is not this cluster's", "--nothing-lost");
      cli.run("resume", "--nothing-lost").succeeded();
      assertThat(load(cluster.address(), "banana").succeeded().out()).isEqualTo("2\n");
    }
    // The new folder may stand in the place of the one that this cluster has lost.
    Path fresh = folder.resolve("fresh");
    try {
      Cli.in(folder)
          .run(
              "cluster",
              "start",
              "--dir",
              fresh,
              "--nodes",
              1,
              "--node-memory",
              "256m",
              "--no-worker",
              "--witness",
              witness)
          .failed(1, "knows a cluster", "init --confirm");
    } finally {
      Cli.in(folder).run("cluster", "stop", "--dir", fresh).succeeded();
    }
  }

  @Test
  void initIsRefusedWhileANamedOnesFolderIsNotThere() throws Exception {
    Path witness = folder.resolve("witness");
    try (Cli.Running _ = Cli.in(folder).start(node("n"), "--witness", witness)) {
      stranger(address).run("init", "--timeout", 300).failed(1, "is not there");
      Files.createDirectory(witness);
      stranger(address).run("init", "--timeout", 300).succeeded();
    }
  }

  @Test
  void oneInS3HoldsLoadsWhileItIsDownAndShowsARestore() throws Exception {
    Minio minio = Minio.shared();
    List<String> witness = List.of("--witness", "s3://" + minio.newBucket() + "/witness");
    try (HttpProxy proxy = new HttpProxy(minio.endpoint())) {
      Cli nodes = Minio.reaching(proxy.endpoint(), Cli.in(folder));
      try (Cli.Running node = nodes.start(node("n"), witness)) {
        stranger(address).run("init", "--timeout", 300).succeeded();
        stranger(address).run("create", "d", "--replicas", 1, "--shards", 1).succeeded();
        stop(node);
      }
      Cli.in(folder).launchedBy("cp").run("-al", "n", "snapshot").succeeded();
      try (Cli.Running node = nodes.start(node("n"), witness)) {
        assertThat(load(address, "apple", "--timeout", 300).succeeded().out()).isEqualTo("1\n");
        proxy.follow(_ -> HttpProxy.error(503, "SlowDown"));
        Cli.Result held = load(address, "banana", "--timeout", 2);
        assertThat(held.status()).isIn(1, 3);
        assertThat(held.out()).isEmpty();
        proxy.follow(HttpProxy.Request::forward);
        assertThat(load(address, "banana", "--timeout", 300).succeeded().out()).isEqualTo("2\n");
        stop(node);
      }
      try (Cli.Running node = nodes.start(node("snapshot"), witness)) {
        load(address, "cherry", "--timeout", 300).failed(1, "the witness", "codes up to 2");
        stop(node);
      }
    }
  }

  @Test
  void offLoopbackOneOnAVotersFileSystemIsRefusedByInitAndNamedByStatus() throws Exception {
    String open = "0.0.0.0:" + Ports.reserve();
    List<String> node =
        List.of(
            "node", "--data=n", "--listen", open, "--seeds", open, "--memory=256m", "--insecure");
    Path witness = Files.createDirectory(folder.resolve("witness"));
    try (Cli.Running first = Cli.in(folder).start(node, "--witness", witness)) {
      stranger(open).run("init", "--timeout", 300).failed(1, "same file system", open);
      stop(first);
    }
    // A folder that comes only after the start passes, as any did in earlier releases.
    Files.delete(witness);
    try (Cli.Running second = Cli.in(folder).start(node, "--witness", witness)) {
      stranger(open).run("init", "--timeout", 300).failed(1, "is not there");
      Files.createDirectory(witness);
      stranger(open).run("init", "--timeout", 300).succeeded();
      stranger(open).run("create", "d", "--replicas", 1, "--shards", 1).succeeded();
      stop(second);
    }
    try (Cli.Running third = Cli.in(folder).start(node, "--witness", witness)) {
      load(open, "apple", "--timeout", 300).succeeded();
      assertThat(stranger(open).run("status").out()).contains("same file system");
      stop(third);
    }
  }

  @Test
  void aNodeRefusesToDoWithoutOne() throws Exception {
    Cli cli = Cli.in(folder);
    String open = "0.0.0.0:" + Ports.reserve();
    cli.run("node", "--data", "n", "--listen", open, "--seeds", open, "--insecure")
        .failed(2, "--witness DIR");
    cli.run(node("n"), "--witness", "none").failed(2, "needs a witness", "--witness DIR");
    cli.with("PERMACODE_WITNESS", "none").run(node("n")).failed(2, "needs a witness");
    cli.run(node("n"), "--witness", "n/witness").failed(2, "restored along with");
    cli.with("PERMACODE_WITNESS", "n").run(node("n")).failed(2, "restored along with");
    cli.run(node("n"), "--witness", "ftp://lake/witness").failed(1, "ftp://lake/witness");
    assertThat(folder).isEmptyDirectory();
  }
}
