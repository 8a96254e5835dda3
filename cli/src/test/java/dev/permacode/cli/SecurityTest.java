package dev.permacode.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.authority.Authority;
import dev.permacode.client.ClientOptions;
import dev.permacode.client.DictionaryOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.RuleState;
import dev.permacode.core.security.Credential;
import dev.permacode.core.security.Pem;
import dev.permacode.core.security.Role;
import dev.permacode.core.values.Rule;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.TestCluster;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clusters with TLS, on real processes. */
class SecurityTest {
  /** A refusal that waited for this would outlast the test's patience. */
  private static final List<String> NO_HURRY = List.of("--timeout", "1h");

  @TempDir Path folder;

  private static Path credential(TestCluster cluster, String name) {
    return cluster.folder().resolve("credentials/" + name + ".pem");
  }

  private Cli as(TestCluster cluster, String name) throws Exception {
    return cluster.cli(folder).with("PERMACODE_CREDENTIAL", credential(cluster, name));
  }

  private Path values(String file, String prefix, int count) throws Exception {
    return Files.write(
        folder.resolve(file), IntStream.range(0, count).mapToObj(i -> prefix + i).toList());
  }

  @Test
  void aLimitedCredentialUsesOnlyItsDictionariesAndReadsNoValue() throws Exception {
    try (TestCluster cluster = TestCluster.of(3, "--tls")) {
      Cli admin = as(cluster, "admin");
      List<Object> limits =
          List.of(
              "--dictionary",
              "ours",
              "--no-decode",
              "--dir",
              cluster.folder().resolve("credentials"));
      admin.run("credential", "issue", "team", "--role", "load", limits).succeeded();
      admin.run("credential", "issue", "owner", "--role", "admin", limits).succeeded();
      admin
          .run("credential", "issue", "server", "--role", "node", limits)
          .failed(1, "can't be limited");
      Cli team = as(cluster, "team");
      Cli owner = as(cluster, "owner");
      Path ids = values("ids.txt", "id-", 1000);
      owner.run("create", "ours").succeeded();
      admin.run("create", "theirs").succeeded();

      team.run("load", "ours", ids, "--out", "codes").succeeded();
      team.run("encode", "ours", values("more.txt", "id-", 2000), "--missing", "null", "--out", "-")
          .succeeded();
      assertThat(team.run("versions", "ours", "--json").json().get(0).get("credential").asString())
          .isEqualTo("team");
      team.run("decode", "ours", "codes", "--out", "-", NO_HURRY).failed(1, "--no-decode");
      team.run("export", "ours", "--out", "all", NO_HURRY).failed(1, "--no-decode");
      owner.run("backup", "ours", "--to", "b", NO_HURRY).failed(1, "--no-decode");
      String refusal = "only for these dictionaries: ours";
      team.run("load", "theirs", ids, NO_HURRY).failed(1, refusal);
      owner.run("drop", "theirs", "--confirm", "theirs", NO_HURRY).failed(1, refusal);
      owner.run("rename", "theirs", "ours", NO_HURRY).failed(1, refusal);
      owner
          .run("drain", Address.parseList(cluster.address()).getFirst(), NO_HURRY)
          .failed(1, refusal);
    }
  }

  @Test
  void aRuleWithNoLockedStraysIsAlteredWithoutDecodingAndMendedByAnAdmin() throws Exception {
    try (TestCluster cluster = TestCluster.of(1, "--tls")) {
      Cli admin = as(cluster, "admin");
      Path keys = cluster.folder().resolve("credentials");
      admin
          .run("credential", "issue", "blind", "--role", "admin", "--no-decode", "--dir", keys)
          .succeeded();
      Cli blind = as(cluster, "blind");
      admin.run("create", "d", "--replicas", 1, "--shards", 1, "--as", "bytes").succeeded();
      Path stray = Files.writeString(folder.resolve("stray.txt"), "+42\n");
      admin.run("load", "d", stray).succeeded();
      admin.run("load", "d", Files.writeString(folder.resolve("ids.txt"), "7\n8\n")).succeeded();
      admin.run("alter", "d", "--as", "integer").succeeded();
      unlockStrays(cluster);
      List<Object> load =
          List.of("load", "d", Files.writeString(folder.resolve("id.txt"), "42\n"), "--out", "-");

      blind.run("alter", "d", "--max-new", 5000).succeeded();

      blind.run(load).failed(1, "--no-decode", "repeat its 'alter --as'");
      assertThat(admin.run(load).succeeded().out()).isEqualTo("1\n");
      admin.run("alter", "d", "--as", "integer").succeeded();
      assertThat(blind.run(load).succeeded().out()).isEqualTo("1\n");
    }
  }

  /** Leaves the rule as 0.5.0's alter does, or a restore of its backup. */
  private static void unlockStrays(TestCluster cluster) throws Exception {
    ClientOptions options =
        ClientOptions.defaults().withCredential(Credential.read(credential(cluster, "admin")));
    try (Permacode client = Permacode.connect(Address.parseList(cluster.address()), options)) {
      long id = client.dictionary("d").id();
      RuleState now = client.context().ask(new CatalogRequest.Latest(id, false, 0, "")).values();
      long next = now.revision() + 1;
      Rule unlocked = now.rule().withLockedStrays(List.of()).withId(next);
      client
          .context()
          .ask(new CatalogRequest.Alter(id, Optional.empty(), unlocked, now.revision(), next));
    }
  }

  @Test
  void eachRoleDoesItsOwnWorkAndMistakesAreExplained() throws Exception {
    try (TestCluster cluster = TestCluster.of(3, "--tls")) {
      Cli reader = as(cluster, "read");
      Cli loader = as(cluster, "load");
      Cli admin = as(cluster, "admin");
      Path ids = values("ids.txt", "id-", 300_000);
      String node = Address.parseList(cluster.address()).getFirst().toString();

      loader.run("create", "d", NO_HURRY).failed(1, "role 'admin'", "has the role 'load'");
      admin.run("create", "d").succeeded();
      reader.run("load", "d", ids, NO_HURRY).failed(1, "role 'load'", "has the role 'read'");
      assertThat(loader.run("load", "d", ids, "--json").json().get("version").asInt()).isOne();
      loader.run("drain", node, NO_HURRY).failed(1, "role 'admin'");
      loader.run("verify", "d", NO_HURRY).failed(1, "role 'admin'");
      admin.run("verify", "d").succeeded();
      reader.run("encode", "d", ids, "--out", "codes").succeeded();
      reader.run("decode", "d", "codes", "--out", "back").succeeded();
      assertThat(folder.resolve("back/ids.txt")).hasSameTextualContentAs(ids);
      assertThat(reader.run("versions", "d", "--json").json()).hasSize(1);

      Authority other = Authority.create();
      Files.write(folder.resolve("other.pem"), other.issue(Role.ADMIN).toBytes());
      Instant past = Instant.now().minusSeconds(60);
      Files.write(
          folder.resolve("old.pem"), other.issue("old", Role.READ, List.of(), past).toBytes());
      Cli nobody = cluster.cli(folder);
      nobody.run("status").failed(1, "needs a credential", "PERMACODE_CREDENTIAL");
      nobody.run("load", "d", ids, NO_HURRY).failed(1, "needs a credential");
      List<Object> versions = List.of("versions", "d", NO_HURRY, "--credential");
      nobody.run(versions, "other.pem").failed(1, "not a node of the cluster that issued");
      nobody.run(versions, "old.pem").failed(1, "'old' expired at");
      nobody.run(versions, "absent.pem").failed(1, "no such file");
      nobody.run(versions, ids).failed(1, "ids.txt is not a credential");

      // A node that is down must neither hide a refusal nor stop a load.
      cluster.signal("KILL", 0);
      nobody.run(versions, "other.pem").failed(1, "not a node of the cluster that issued");
      Path more = values("more.txt", "more-", 1_000);
      assertThat(loader.run("load", "d", more, "--json").json().get("size").asInt())
          .isEqualTo(301_000);
    }
  }

  @Test
  void aPlainClusterTakesUpTlsAndThenWithdrawsACredential() throws Exception {
    try (TestCluster cluster = TestCluster.of(1)) {
      Cli nobody = cluster.cli(folder);
      nobody.run("create", "d", "--replicas", 1).succeeded();
      Files.write(folder.resolve("some.pem"), Authority.create().issue(Role.ADMIN).toBytes());
      nobody.run("versions", "d", "--credential", "some.pem", NO_HURRY).failed(1, "not use TLS");
      Address node = Address.parse(cluster.address());
      try (Socket browser = new Socket(node.host(), node.port())) {
        String request = "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 8\r\n\r\nPRMCODE\1";
        browser.getOutputStream().write(request.getBytes(US_ASCII));
        assertThat(browser.getInputStream().readAllBytes())
            .asString(US_ASCII)
            .isEqualTo("PRMCODE\5");
      }
      cluster.start("--tls").failed(1, "running without TLS");

      cluster.stop().succeeded();
      assertThat(cluster.start("--tls").succeeded().out()).contains("PERMACODE_CREDENTIAL=");
      as(cluster, "load").run("versions", "d").succeeded();
      // A copy from before the withdrawal, which doesn't know of it.
      Files.copy(credential(cluster, "load"), folder.resolve("leaked.pem"));
      Path authority = cluster.folder().resolve("credentials");
      byte[] withNoList = Files.readAllBytes(credential(cluster, "node"));
      nobody.run("credential", "withdraw", "load", "--dir", authority).succeeded();
      cluster.stop().succeeded();
      cluster.start().succeeded();
      nobody.run("versions", "d").failed(1, "needs a credential");
      nobody
          .run("versions", "d", "--credential", "leaked.pem", NO_HURRY)
          .failed(1, node.toString(), "'load' has been withdrawn");
      nobody.run("credential", "issue", "load-2", "--role", "load", "--dir", authority).succeeded();
      as(cluster, "load-2").run("load", "d", values("ids.txt", "id-", 10)).succeeded();

      cluster.stop().succeeded();
      Cli.in(cluster.folder())
          .launchedBy("bash", "-c", "truncate --size=-40 node-0/withdrawn-*")
          .run()
          .succeeded();
      cluster.start().succeeded();
      cluster.stop().succeeded();
      Files.write(credential(cluster, "node"), withNoList);
      cluster.start().succeeded();
      nobody.run("versions", "d", "--credential", "leaked.pem").failed(1, "has been withdrawn");

      Files.delete(authority.resolve("withdrawn/load.crt"));
      nobody.run("credential", "withdraw", "read", "--dir", authority).failed(1, "is damaged");
    }
  }

  @Test
  void aNodeNeedsTheRightCredentialToListenOffLoopback() throws Exception {
    Cli cli = Cli.in(folder);
    cli.run("credential", "init", "--dir", "keys").succeeded();
    String address = "0.0.0.0:" + TestCluster.ports();
    List<String> node = List.of("node", "--data", "n", "--listen", address, "--seeds", address);
    cli.run(node).failed(1, "Other machines could reach", "--credential", "--insecure");
    cli.run(node, "--credential", "keys/admin.pem").failed(1, "role 'node'");
    cli.run(node, "--credential", "keys/node.pem", "--insecure").failed(2, "not both");
    cli.run("node", "--data", "n", "--listen", address, "--seeds", "127.0.0.1:1")
        .failed(2, "Others dial the --listen address");
  }

  @Test
  void aNodeOfAnotherClusterSaysWhyItCannotJoin() throws Exception {
    try (TestCluster cluster = TestCluster.of(1, "--tls")) {
      Files.write(folder.resolve("other.pem"), Authority.create().issue(Role.NODE).toBytes());
      List<String> where =
          List.of("--listen", "127.0.0.1:" + TestCluster.ports(), "--seeds", cluster.address());
      try (Cli.Running stranger =
          Cli.in(folder).start("node", "--data", "n", where, "--credential", "other.pem")) {
        Cli.waitUntil(
            () ->
                Files.readString(stranger.err()).contains("not a node of the cluster that issued"));
        assertThat(as(cluster, "read").run("status", "--json").json().get("nodes")).hasSize(1);
      }
    }
  }

  @Test
  void thePagesExamplesRun() throws Exception {
    String small = " --node-memory 512m --base-port " + TestCluster.ports();
    try {
      Page.read("docs/security.md")
          .replacing("--dir cluster --tls", "--dir cluster --tls" + small)
          .runShell(Cli.in(folder));
    } finally {
      Cli.in(folder).run("cluster", "stop", "--dir", "cluster");
    }
    assertThat(folder.resolve("read.p12")).isNotEmptyFile();
    assertThat(Cli.in(folder).run("credential", "list", "--dir", "keys").succeeded().out())
        .containsPattern("load +load +\\S+ +withdrawn")
        .containsPattern("load-2 +load +\\S+ +valid");
  }

  @Test
  void valuesSeedsAndKeysStayOutOfLogsAndStatus() throws Exception {
    long seed = 0x5eed_1234_abcd_9876L;
    try (TestCluster cluster = TestCluster.of(4, "--tls", "--repair-after", "1s")) {
      Cli admin = as(cluster, "admin");
      Credential credential = Credential.read(credential(cluster, "admin"));
      ClientOptions options = ClientOptions.defaults().withCredential(credential);
      DictionaryOptions seeded = DictionaryOptions.defaults().withSeed(seed);
      List<Object> said = new ArrayList<>(List.of(options, seeded));
      try (Permacode client = Permacode.connect(Address.parseList(cluster.address()), options)) {
        said.add(client.create("d", seeded));
        assertThatThrownBy(() -> client.create("d", seeded)).satisfies(said::add);
      }
      said.add(admin.run("load", "d", values("a.txt", "private-a", 50_000), "--json").succeeded());
      cluster.signal("KILL", 0);
      said.add(admin.run("load", "d", values("b.txt", "private-b", 50_000)).succeeded());
      said.add(admin.run("status"));
      cluster.stop().succeeded();
      // Damage makes a node say the most about what it stores.
      Cli.in(cluster.folder())
          .launchedBy("bash", "-c", "truncate --size=-9 node-1/data/*.pack")
          .run()
          .succeeded();
      said.add(cluster.start().succeeded());
      said.add(admin.run("verify", "d"));
      said.add(admin.run("encode", "d", values("c.txt", "private-c", 5), "--out", "c").failed(1));
      said.add(admin.run("status", "--json"));
      said.add(admin.run("versions", "d", "--json").succeeded());
      for (int node = 0; node < 4; node++) {
        String log = Files.readString(cluster.folder().resolve("node-" + node + ".log"));
        assertThat(log).contains("Joined the cluster");
        said.add(log);
      }
      assertThat(said.toString())
          .doesNotContain("private-", Long.toString(seed), "PRIVATE KEY")
          .doesNotContainIgnoringCase(Long.toHexString(seed));
      for (String name : List.of("admin", "node")) {
        String key = Pem.KEY.write(Credential.read(credential(cluster, name)).key().getEncoded());
        assertThat(said.toString()).doesNotContain(key.lines().toArray(String[]::new));
      }
    }
  }
}
