package dev.permacode.monitor;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.permacode.core.Durations;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.ClusterStatus.NodeStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;

/**
 * The status page's nodes. A small cluster's are all in the table. A large one gets a map with a
 * square for each, and a table of the voters and of those that need attention.
 */
record NodesView(
    boolean large,
    List<Tally> legend,
    List<Rack> racks,
    List<Spread> spreads,
    List<Row> rows,
    String omitted) {
  private static final int MOST_ROWS = 16;
  private static final int MOST_RACKS = 100;

  /** So that a dead rack leaves room in the table for other trouble. */
  private static final int MOST_ROWS_ALIKE = 5;

  record Tally(Condition condition, String count) {}

  record Rack(String name, List<Row> members) {}

  /** How evenly something is shared among the nodes that are in service. */
  record Spread(String of, String least, String median, String most) {}

  record Row(NodeStatus node, Condition condition, String role, String bytes, String note) {}

  static NodesView of(ClusterStatus status) {
    List<Row> all = status.nodes().stream().map(node -> row(node, status.leader())).toList();
    Map<Condition, List<Row>> alike =
        all.stream().collect(groupingBy(Row::condition, TreeMap::new, toList()));
    boolean large = all.size() > MOST_ROWS;
    List<Row> listed = new ArrayList<>();
    List<Tally> legend = new ArrayList<>();
    alike.forEach(
        (condition, rows) -> {
          legend.add(new Tally(condition, Words.exact(rows.size())));
          rows.stream()
              .sorted(
                  Comparator.comparing((Row row) -> !row.node().voter())
                      .thenComparing(row -> row.node().address()))
              .filter(row -> !large || condition != Condition.UP || row.node().voter())
              .limit(large ? MOST_ROWS_ALIKE : MOST_ROWS)
              .forEach(listed::add);
        });
    return new NodesView(
        large,
        legend,
        racks(all),
        spreads(status),
        listed,
        StatusPage.omitted(all.size(), listed.size()));
  }

  private static Row row(NodeStatus node, String leader) {
    String note = node.trouble();
    if (!node.up()) {
      note = "Silent for " + Durations.rough(node.silentSeconds());
    } else if (note.isEmpty() && node.replicasBehind() > 0) {
      note = "Replicas behind: " + node.replicasBehind();
    }
    return new Row(
        node,
        Condition.of(node),
        node.address().equals(leader) ? "leader" : node.voter() ? "voter" : "",
        node.up() ? Words.bytes(node.bytes()) : "–",
        note);
  }

  private static List<Rack> racks(List<Row> all) {
    Map<String, List<Row>> racks =
        all.stream().collect(groupingBy(row -> row.node().rack(), TreeMap::new, toList()));
    return racks.size() > MOST_RACKS
        ? List.of(new Rack("", all))
        : racks.entrySet().stream().map(rack -> new Rack(rack.getKey(), rack.getValue())).toList();
  }

  private static List<Spread> spreads(ClusterStatus status) {
    List<NodeStatus> nodes =
        status.nodes().stream().filter(node -> node.up() && !node.draining()).toList();
    return nodes.isEmpty()
        ? List.of()
        : List.of(
            spread("Replicas", nodes, NodeStatus::replicas, Words::exact),
            spread("Shards served", nodes, NodeStatus::serving, Words::exact),
            spread("Stored", nodes, NodeStatus::bytes, Words::bytes));
  }

  private static Spread spread(
      String of,
      List<NodeStatus> nodes,
      ToLongFunction<NodeStatus> amount,
      LongFunction<String> words) {
    long[] sorted = nodes.stream().mapToLong(amount).sorted().toArray();
    return new Spread(
        of,
        words.apply(sorted[0]),
        words.apply(sorted[sorted.length / 2]),
        words.apply(sorted[sorted.length - 1]));
  }
}
