package dev.permacode.monitor;

import static dev.permacode.web.MetricsPage.flag;
import static dev.permacode.web.MetricsPage.one;

import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.ClusterStatus.DictionaryStatus;
import dev.permacode.core.protocol.ClusterStatus.LoadHistory;
import dev.permacode.core.protocol.ClusterStatus.NodeStatus;
import dev.permacode.core.protocol.ClusterStatus.Phase;
import dev.permacode.server.NodeState;
import dev.permacode.web.MetricsPage;
import dev.permacode.web.WebResponse;
import io.prometheus.metrics.model.snapshots.Labels;
import java.io.IOException;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A node's metrics, in Prometheus's text format. The leader adds the cluster's. No label takes its
 * values from nodes, shards or loads, so the number of series does not grow with any of them.
 */
final class Metrics {
  /** Only so many of the largest dictionaries get series of their own. */
  private static final int MOST_DICTIONARIES = 100;

  private static final List<Phase> PHASES = List.of(Phase.values());

  private final MetricsPage page;

  private Metrics(MetricsPage page) {
    this.page = page;
  }

  static WebResponse of(NodeState node, Optional<Instant> credentialExpires) throws IOException {
    Metrics metrics = new Metrics(new MetricsPage(node.requests(), credentialExpires));
    metrics.addNode(node);
    node.cluster().ifPresent(metrics::addCluster);
    return metrics.page.response();
  }

  private void addNode(NodeState node) {
    page.gauge(
        "permacode_node_info",
        "The node's address and rack.",
        Map.of(
            Labels.of(
                "address", node.options().address().toString(), "rack", node.options().rack()),
            1));
    page.gauge("permacode_ready", "Whether /ready answers 200.", flag(node.unready().isEmpty()));
    page.gauge("permacode_voter", "Whether it votes in the catalog.", flag(node.voter()));
    page.gauge(
        "permacode_leader", "Whether it leads the catalog.", flag(node.cluster().isPresent()));
    page.gauge(
        "permacode_upkeep_failing",
        "Whether repair, compaction or other background work last failed.",
        flag(!node.stock().trouble().isEmpty()));
    page.gauge(
        "permacode_replicas", "Replicas on it or moving to it.", one(node.stock().replicas()));
    page.gauge(
        "permacode_replicas_behind",
        "Those of them that are being repaired or copied.",
        one(sum(node.stock().behind(), behind -> behind.shards().length)));
    page.gauge("permacode_stored_bytes", "The size of its replicas.", one(node.stock().bytes()));
    page.gauge(
        "permacode_checked_timestamp_seconds",
        "When all of its files were last checked; 0 if never.",
        one(node.stock().checked().orElse(Instant.EPOCH).getEpochSecond()));
    page.gauge("permacode_disk_free_bytes", "Free space for its folder.", one(node.freeBytes()));
    page.gauge(
        "permacode_cache_capacity_bytes",
        "The size of its cache.",
        one(node.cache().capacityBytes()));
    page.gauge(
        "permacode_cache_used_bytes", "How much of that is filled.", one(node.cache().heldBytes()));
    page.counter(
        "permacode_disk_reads",
        "Reads of strings and indexes from the disk.",
        one(node.cache().reads()));
    page.counter(
        "permacode_disk_read_bytes", "The size of those reads.", one(node.cache().bytesRead()));
    page.counter(
        "permacode_cache_pair_hits",
        "Strings that loads found among the cached pairs.",
        one(node.cache().pairHits()));
  }

  private void addCluster(ClusterStatus cluster) {
    page.gauge(
        "permacode_cluster_ready", "Whether loads can commit everywhere.", flag(cluster.ready()));
    page.gauge(
        "permacode_cluster_nodes",
        "Nodes, by their worst state.",
        by("state", List.of(Condition.values()), state -> count(cluster.nodes(), state)));
    page.gauge(
        "permacode_cluster_voters_down",
        "Voters that don't answer, or take no part in the catalog.",
        one(votersDown(cluster)));
    addShards(cluster.dictionaries());
    addLoads(cluster);
    addPurges(cluster.dictionaries());
    addDictionaries(
        cluster.dictionaries().stream()
            .sorted(Comparator.comparingLong(DictionaryStatus::size).reversed())
            .limit(MOST_DICTIONARIES)
            .toList());
  }

  private static long votersDown(ClusterStatus cluster) {
    Stream<String> silent =
        cluster.nodes().stream()
            .filter(node -> node.voter() && !node.up())
            .map(NodeStatus::address);
    return Stream.concat(silent, cluster.absentVoters().stream()).distinct().count();
  }

  private static long count(List<NodeStatus> nodes, Condition condition) {
    return nodes.stream().filter(node -> Condition.of(node) == condition).count();
  }

  private void addShards(List<DictionaryStatus> dictionaries) {
    page.gauge(
        "permacode_cluster_shards",
        "Shards of all dictionaries.",
        one(sum(dictionaries, DictionaryStatus::shards)));
    page.gauge(
        "permacode_cluster_shards_degraded",
        "Shards that lack a replica, but have a majority.",
        one(sum(dictionaries, DictionaryStatus::shardsDegraded)));
    page.gauge(
        "permacode_cluster_shards_without_majority",
        "Shards that hold up loads.",
        one(sum(dictionaries, DictionaryStatus::shardsWithoutMajority)));
    page.gauge(
        "permacode_cluster_replicas_to_move",
        "Replicas still to be rebuilt or moved.",
        one(sum(dictionaries, DictionaryStatus::replicasToMove)));
  }

  /** For the whole cluster, since a small dictionary may have no series of its own. */
  private void addPurges(List<DictionaryStatus> dictionaries) {
    LongStream deadlines = dictionaries.stream().mapToLong(DictionaryStatus::purgeByMillis);
    page.gauge(
        "permacode_cluster_purge_deadline_timestamp_seconds",
        "When the oldest erased values that nodes may still have are to be gone, or 0.",
        one(deadlines.filter(it -> it > 0).min().orElse(0) / 1e3));
    page.gauge(
        "permacode_cluster_purge_bytes",
        "The size of the files that have such values.",
        one(dictionaries.stream().mapToLong(DictionaryStatus::bytesToPurge).sum()));
  }

  private void addLoads(ClusterStatus cluster) {
    LoadHistory history = cluster.history();
    page.gauge(
        "permacode_cluster_loads_open",
        "Loads that are running, by phase.",
        by("phase", PHASES, phase -> sum(cluster.loads(), load -> load.phase() == phase ? 1 : 0)));
    page.gauge(
        "permacode_cluster_oldest_load_seconds",
        "How long the oldest of them has run.",
        one(
            cluster.loads().stream().mapToLong(load -> load.phases().totalMillis()).max().orElse(0)
                / 1e3));
    page.counter(
        "permacode_cluster_loads_committed",
        "Loads committed under this leader.",
        one(history.committed()));
    page.counter(
        "permacode_cluster_loads_aborted",
        "Loads aborted under this leader.",
        one(history.aborted()));
    page.counter(
        "permacode_cluster_load_seconds",
        "Time that the committed loads spent in each phase.",
        by("phase", PHASES, phase -> history.phases().millis(phase) / 1e3));
  }

  private void addDictionaries(List<DictionaryStatus> largest) {
    page.gauge(
        "permacode_dictionary_size", "The highest code.", byName(largest, DictionaryStatus::size));
    page.gauge(
        "permacode_dictionary_version",
        "The newest version.",
        byName(largest, DictionaryStatus::version));
    page.gauge(
        "permacode_dictionary_changed_timestamp_seconds",
        "When the newest version was committed, or 0.",
        byName(largest, each -> each.changedMillis() / 1e3));
    page.gauge(
        "permacode_dictionary_backup_timestamp_seconds",
        "When the last backup finished, or 0.",
        byName(largest, each -> each.backedUpMillis() / 1e3));
    page.gauge(
        "permacode_dictionary_skew_ratio",
        "Strings in the largest shard, over the mean.",
        byName(largest, each -> each.largestShard() / Math.max(1.0, (double) each.meanShard())));
  }

  private static <T> Map<Labels, Number> by(
      String label, List<T> items, Function<T, Number> value) {
    Map<Labels, Number> values = new HashMap<>();
    items.forEach(item -> values.put(Labels.of(label, item.toString()), value.apply(item)));
    return values;
  }

  private static Map<Labels, Number> byName(
      List<DictionaryStatus> dictionaries, Function<DictionaryStatus, Number> value) {
    Map<Labels, Number> values = new HashMap<>();
    dictionaries.forEach(
        each -> values.put(Labels.of("dictionary", each.name()), value.apply(each)));
    return values;
  }

  private static <T> int sum(Collection<T> items, ToIntFunction<T> value) {
    return items.stream().mapToInt(value).sum();
  }
}
