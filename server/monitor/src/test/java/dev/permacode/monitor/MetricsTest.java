package dev.permacode.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.Meter;
import dev.permacode.server.NodeOptions;
import dev.permacode.server.NodeState;
import dev.permacode.server.replica.ReplicaService;
import dev.permacode.storage.cache.Cache;
import dev.permacode.testkit.Cli;
import dev.permacode.testkit.Page;
import dev.permacode.testkit.Programs;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetricsTest {
  @TempDir Path folder;

  private static String leadersMetrics(MadeUp cluster) throws IOException {
    Address self = new Address("db0", 7000);
    NodeState state =
        new NodeState(
            NodeOptions.defaults(self, List.of(self)).withRack("a\"} 1\nforged{b=\"\\é"),
            "",
            true,
            new ReplicaService.Stock(
                75, List.of(), 1 << 30, Optional.of(Instant.ofEpochSecond(7)), ""),
            1L << 40,
            new Cache.Usage(1 << 30, 1 << 20, 5, 1 << 16, 7),
            List.of(
                new Meter.Reading(
                    "Encode", new long[] {1, 2, 0, 0, 0, 0, 4}, Duration.ofSeconds(12), 3)),
            Optional.of(cluster.status()));
    return new String(Metrics.of(state, Optional.of(Instant.ofEpochSecond(9))).body(), UTF_8);
  }

  private Cli promtool() {
    return Cli.in(folder).launchedBy(Programs.find("promtool"), "check");
  }

  @Test
  void promtoolFindsNoFault() throws Exception {
    String text = leadersMetrics(new MadeUp(1000, 3, true));
    promtool().start("metrics").feed(text).await().succeeded();
    promtool().run("rules", Cli.CHECKOUT.resolve("deploy/alerts.yml")).succeeded();
  }

  @Test
  void valuesAreRightAndARackStaysText() throws IOException {
    assertThat(leadersMetrics(new MadeUp(1000, 3, true)).lines())
        .contains(
            "permacode_node_info{address=\"db0:7000\",rack=\"a\\\"} 1\\nforged{b=\\\"\\\\é\"} 1.0",
            "permacode_checked_timestamp_seconds 7.0",
            "permacode_cluster_nodes{state=\"down\"} 41.0",
            "permacode_cluster_shards_degraded 2430.0",
            "permacode_cluster_loads_open{phase=\"staging\"} 1.0",
            "permacode_cluster_load_seconds_total{phase=\"reading\"} 2.1",
            "permacode_request_seconds_bucket{kind=\"encode\",le=\"0.005\"} 3",
            "permacode_request_seconds_count{kind=\"encode\"} 7",
            "permacode_request_failures_total{kind=\"encode\"} 3.0");
  }

  @Test
  void theNumberOfSeriesIsBounded() throws IOException {
    assertThat(leadersMetrics(new MadeUp(1000, 4096, true)))
        .hasLineCount((int) leadersMetrics(new MadeUp(3, 100, false)).lines().count());
  }

  @Test
  void theManualListsEveryMetricAndTheAlertsUseNoOther() throws IOException {
    List<String> names =
        leadersMetrics(new MadeUp(3, 1, false))
            .lines()
            .filter(line -> line.startsWith("# TYPE "))
            .map(line -> line.split(" ", -1)[2])
            .toList();
    assertThat(namesIn("docs/operations.md")).hasSameElementsAs(names);
    assertThat(namesIn("deploy/alerts.yml")).isNotEmpty().isSubsetOf(names);
  }

  private static List<String> namesIn(String file) throws IOException {
    return Pattern.compile("\\b(permacode|process)_[a-z_]+")
        .matcher(Page.read(file).text())
        .results()
        .map(MatchResult::group)
        .toList();
  }
}
