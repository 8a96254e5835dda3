package dev.permacode.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.client.ClientOptions;
import dev.permacode.client.Permacode;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.Credential;
import dev.permacode.core.security.Identity;
import dev.permacode.core.security.Limits;
import dev.permacode.core.security.Role;
import dev.permacode.core.strings.Codes;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node's log says of who changed and who read, as docs/security.md tells of it. */
class AuditLinesTest {
  private static final String MARK = " audit: ";

  @TempDir Path folder;

  private static Path credential(TestCluster cluster, String name) {
    return cluster.folder().resolve("credentials/" + name + ".pem");
  }

  private Cli as(TestCluster cluster, String name) throws Exception {
    return cluster.cli(folder).with("PERMACODE_CREDENTIAL", credential(cluster, name));
  }

  private static Permacode connect(TestCluster cluster, String name) throws Exception {
    return Permacode.connect(
        Address.parseList(cluster.address()),
        ClientOptions.defaults().withCredential(Credential.read(credential(cluster, name))));
  }

  private static List<String> logsOf(TestCluster cluster) throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> files = Files.walk(cluster.folder(), 2)) {
      for (Path log : files.filter(it -> it.toString().endsWith(".log")).toList()) {
        lines.addAll(Files.readAllLines(log, UTF_8));
      }
    }
    return lines;
  }

  private static List<String> auditOf(TestCluster cluster) throws IOException {
    return logsOf(cluster).stream()
        .filter(line -> line.contains(MARK))
        .map(line -> line.substring(line.indexOf(MARK) + MARK.length()))
        .map(line -> line.replaceAll(" requests=.*", ""))
        .toList();
  }

  @Test
  void changesAndReadsHaveTheirCredentialsAndCountsAndNoValues() throws Exception {
    try (TestCluster cluster = TestCluster.of(1, "--tls")) {
      Cli admin = as(cluster, "admin");
      Files.write(
          folder.resolve("ids.txt"), IntStream.range(0, 500).mapToObj(i -> "secret" + i).toList());
      Files.writeString(folder.resolve("gone.txt"), "secret7\nsecret8\n");
      admin.run("create", "d", "--replicas", 1, "--shards", 2, "--as", "bytes").succeeded();
      as(cluster, "load").run("load", "d", "ids.txt").succeeded();
      admin.run("alter", "d", "--null", "secretly-null").succeeded();
      as(cluster, "read").run("export", "d", "--out", "all").succeeded();
      Cli.waitUntil(() -> auditOf(cluster).toString().contains("action=export"));
      as(cluster, "load").run("drop", "d", "--confirm", "d").failed(1, "role 'admin'");
      admin.run("erase", "d", "gone.txt", "--confirm", "d", "--purge-within", "1h").succeeded();
      as(cluster, "load").run("backup", "d", "--to", "b").failed(1, "role 'admin'");
      admin.run("backup", "d", "--to", "b").succeeded();
      admin.run("rename", "d", "e").succeeded();
      admin.run("drop", "e", "--confirm", "e").succeeded();
      admin.run("restore", "d", "--from", "b").succeeded();
      admin.run("resume", "d").succeeded();

      Optional<Identity> ann =
          Optional.of(new Identity("ann", Role.READ, Instant.EPOCH, Instant.MAX, Limits.NONE));
      try (Permacode gateway = connect(cluster, "node");
          Permacode reader = connect(cluster, "read")) {
        gateway.dictionary("d").latest().onBehalfOf(ann).decode(new Codes(new long[] {1, 2, 3}));
        reader.dictionary("d").latest().onBehalfOf(ann).decode(new Codes(new long[] {1, 2}));
        assertThatThrownBy(() -> reader.resume("x outcome=ok\nmore")).hasMessageContaining("admin");
      }
      cluster.stop().succeeded();

      assertThat(auditOf(cluster))
          .contains(
              "action=create credential=admin dictionary=d shards=2 replicas=1 outcome=ok",
              "action=alter credential=admin dictionary=d outcome=ok",
              "action=export credential=read dictionary=d values=500",
              "action=drop credential=load dictionary=d outcome=denied",
              "action=erase credential=admin dictionary=d values=2 purge_within_seconds=3600 version=3 outcome=ok",
              "action=backup credential=admin dictionary=d values=500",
              "action=backup credential=load dictionary=d outcome=denied",
              "action=backup-done credential=admin dictionary=d outcome=ok",
              "action=rename credential=admin dictionary=d to=e outcome=ok",
              "action=drop credential=admin dictionary=e outcome=ok",
              "action=restore credential=admin dictionary=d version=3 highest_code=500 erase_again=false outcome=ok",
              "action=restore-done credential=admin dictionary=d outcome=ok",
              "action=decode credential=ann via=node dictionary=d values=3",
              "action=decode credential=read dictionary=d values=2")
          .anyMatch(it -> it.matches("action=resume credential=admin dictionary=d .*outcome=ok"))
          .anyMatch(it -> it.contains("dictionary=x%0020outcome%003dok%000amore "));
      assertThat(logsOf(cluster)).noneMatch(line -> line.contains("secret"));
    }
  }
}
