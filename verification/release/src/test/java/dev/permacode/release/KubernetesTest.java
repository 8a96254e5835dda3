package dev.permacode.release;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.Programs;
import dev.permacode.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The Helm chart, with the settings of docs/kubernetes.md, and the dashboard. */
final class KubernetesTest {
  private static final Path CHART = Cli.CHECKOUT.resolve("deploy/helm/permacode");
  private static final String NAMESPACE = "codes";
  private static final String DOMAIN = ".permacode.codes.svc.cluster.local";

  @TempDir Path folder;
  private final int port = TestCluster.ports();
  private final List<PlayedPod> pods = new ArrayList<>();
  private int addressesUsed;

  @AfterEach
  void killPods() {
    pods.forEach(PlayedPod::close);
  }

  private Path manualsValues() throws IOException {
    return Files.writeString(
        folder.resolve("values.yaml"), Page.read("docs/kubernetes.md").examples("yaml").getFirst());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "witness.claim= | witness.url or witness.claim",
        "witness.url=s3://a/b | witness.url or witness.claim",
        "witness.claim=,witness.url=/tmp/witness | must start with s3://",
        "credentialSecret= | credentialSecret",
        "zones={a,b} | three or more",
        "zones={a,b,b} | three or more",
        "nodes.voters=5 | no more than there are nodes",
        "nodes.memoryGiB=0.5 | whole number",
        "workers.roots=null | workers.roots"
      })
  void settingsThatCannotWorkAreRefused(String setting, String words) throws Exception {
    Cli helm = Cli.in(folder).with("HOME", folder).launchedBy(Programs.find("helm"));
    Cli.Result result = helm.run("template", CHART, "--values", manualsValues(), "--set", setting);
    assertThat(result.status()).isOne();
    assertThat(result.err()).contains(words);
  }

  @Test
  void thePodsLoadThroughTheLossOfAZoneAndAMoveToNewAddresses() throws Exception {
    installChart();
    List<PlayedPod> nodes = pods.stream().filter(it -> it.name.contains("zone")).toList();
    PlayedPod gateway = pods.getLast();
    assertThat(nodes).hasSize(3);

    for (PlayedPod pod : pods) {
      pod.startAt(newAddress());
    }
    Cli.waitUntil(() -> nodes.getFirst().log().contains("does not lead to this machine"));
    publishNames();
    awaitAll(nodes, "startupProbe");
    assertThat(nodes.getFirst().passes("readinessProbe")).isFalse();
    nodes.getFirst().exec("init").succeeded();
    awaitAll(pods, "readinessProbe");
    gateway.exec("create", "user_id", "--as", "bytes").succeeded();
    assertThat(load(gateway, "ann").get("size").asInt()).isOne();
    assertThatEveryQueryOfTheDashboardAnswers(nodes, gateway);

    nodes.get(0).close();
    assertThat(load(gateway, "bob").get("size").asInt()).isEqualTo(2);
    assertThat(nodes.get(1).passes("livenessProbe")).isTrue();

    // The names still lead to the old addresses when the new pods start.
    for (PlayedPod pod : pods.subList(1, pods.size())) {
      pod.terminate();
    }
    for (PlayedPod pod : pods) {
      pod.startAt(newAddress());
    }
    publishNames();
    awaitAll(pods, "readinessProbe");
    assertThat(load(gateway, "cy").get("size").asInt()).isEqualTo(3);
    JsonNode status = gateway.exec("status", "--json").json();
    assertThat(status.get("nodes").findValuesAsString("rack"))
        .containsExactlyInAnyOrder("eu-west-1a", "eu-west-1b", "eu-west-1c");
    assertThat(status.get("workers")).hasSize(1);
    gateway.exec("verify", "user_id").succeeded();
  }

  /** It is first installed at the manual's sizes, so the small ones are an upgrade. */
  private void installChart() throws Exception {
    List<JsonNode> workloads = new ArrayList<>();
    try (ApiServer api = new ApiServer(folder.resolve("api"))) {
      api.makeRestrictedNamespace(NAMESPACE);
      Cli helm = api.helm(NAMESPACE);
      helm.run("lint", "--strict", CHART, "--values", manualsValues()).succeeded();
      Cli.Result install =
          helm.run(
              "install",
              "permacode",
              CHART,
              "--values",
              manualsValues(),
              "--set",
              "nodes.perZone=2");
      assertThat(install.succeeded().err()).doesNotContain("PodSecurity", "unknown field");
      String small =
          "nodes.memoryGiB=1,workers.memoryGiB=1,workers.replicas=1,gateway.memoryGiB=1,ports.node=%d,ports.nodeHttp=%d,ports.worker=%d,ports.flight=%d,ports.gatewayHttp=%d"
              .formatted(port, port + 1, port + 2, port + 3, port + 4);
      helm.run("upgrade", "permacode", CHART, "--values", manualsValues(), "--set", small)
          .succeeded();
      workloads.addAll(api.list("apis/apps/v1", NAMESPACE, "statefulsets").reversed());
      workloads.addAll(api.list("apis/apps/v1", NAMESPACE, "deployments"));
    }

    Cli cli =
        Cli.in(folder)
            .with("PERMACODE_JAVA_OPTS", "-Djdk.net.hosts.file=" + folder.resolve("hosts"));
    Files.createFile(folder.resolve("hosts"));
    cli.run("credential", "init", "--dir", "keys").succeeded();
    Map<String, Path> shared =
        Map.of(
            "credential",
            folder.resolve("keys"),
            "witness",
            folder.resolve("witness"),
            "lake",
            folder.resolve("lake"));
    for (JsonNode workload : workloads) {
      String name = workload.at("/metadata/name").asString() + "-0";
      pods.add(new PlayedPod(name, workload, folder.resolve(name), shared, cli));
    }
  }

  private String newAddress() {
    return "127.0.9." + ++addressesUsed;
  }

  private void publishNames() throws IOException {
    String names =
        pods.stream()
            .map(it -> it.address + " " + it.name + DOMAIN + "\n")
            .collect(Collectors.joining());
    Files.move(
        Files.writeString(folder.resolve("hosts.new"), names),
        folder.resolve("hosts"),
        ATOMIC_MOVE);
  }

  private static void awaitAll(List<PlayedPod> some, String probe) throws Exception {
    for (PlayedPod pod : some) {
      Cli.waitUntil(() -> pod.passes(probe));
    }
  }

  /** Each load also has the first value, which must keep its code. */
  private JsonNode load(PlayedPod pod, String value) throws Exception {
    Cli.waitUntil(
        () ->
            pod.exec("status", "--json")
                .out()
                .matches("(?s).*\"workers\":\\[\\{[^}]*\"up\":true.*"));
    Path file = Files.writeString(folder.resolve("lake/" + value + ".txt"), "ann\n" + value + "\n");
    Path out = folder.resolve("lake/coded-" + value);
    JsonNode result =
        pod.exec("load", "user_id", file, "--on-workers", "--out", out, "--json").json();
    assertThat(Files.readAllLines(out.resolve(file.getFileName())))
        .containsExactly("1", result.get("size").asString());
    return result;
  }

  private void assertThatEveryQueryOfTheDashboardAnswers(List<PlayedPod> nodes, PlayedPod gateway)
      throws Exception {
    String targets =
        nodes.stream()
            .map(it -> "\"%s:%d\", ".formatted(it.address, it.port("http")))
            .collect(Collectors.joining());
    String config =
        """
        scrape_configs:
          - job_name: permacode
            scrape_interval: 2s
            scheme: https
            tls_config: {ca_file: keys/read.pem, cert_file: keys/read.pem, key_file: keys/read.pem, server_name: localhost}
            static_configs: [{targets: [%s"%s:%d"]}]
        """
            .formatted(targets, gateway.address, gateway.port("http"));
    Files.writeString(folder.resolve("prometheus.yml"), config);
    String address = "127.0.0.1:" + (port + 5);
    List<String> queries =
        new JsonMapper()
            .readTree(Cli.CHECKOUT.resolve("deploy/dashboard.json"))
            .findValuesAsString("expr");
    assertThat(queries).hasSizeGreaterThan(20);
    gateway.exec("encode", "user_id", folder.resolve("lake/ann.txt"), "--out", "-").succeeded();
    try (var _ =
        Cli.in(folder)
            .launchedBy(Programs.find("prometheus"))
            .start(
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=series",
                "--web.listen-address=" + address)) {
      Cli curl =
          Cli.in(folder)
              .launchedBy("curl", "-s", "http://" + address + "/api/v1/query", "--data-urlencode");
      for (String query : queries) {
        String filled = query.replace("$job", "permacode").replace("$__rate_interval", "5m");
        try {
          Cli.waitUntil(() -> curl.run("query=" + filled).out().contains("\"value\""));
        } catch (AssertionError silence) {
          throw new AssertionError(filled + " gives " + curl.run("query=" + filled).out(), silence);
        }
      }
    }
  }
}
