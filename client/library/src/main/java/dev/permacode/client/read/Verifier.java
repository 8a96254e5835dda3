package dev.permacode.client.read;

import dev.permacode.client.Verification;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;

/** Has every replica prove itself against the catalog's digests, and adds up their counts. */
public final class Verifier {
  private static final int NODES_AT_ONCE = 256;

  /** In a small cluster. A large one has a few at each node. */
  private static final int REPLICAS_AT_ONCE = 128;

  private static final int LEAST_AT_A_NODE = 2;

  /** For a replica to finish copying the newest version. */
  private static final Duration CATCH_UP = Duration.ofSeconds(5);

  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration PATIENCE_PER_STRING = Duration.ofNanos(100_000);

  private final ShardMap shardMap;
  private final Scheduler scheduler;
  private final Head version;
  private final long strings;
  private final Set<String> problems = new ConcurrentSkipListSet<>();
  private final Set<Integer> givenUp = ConcurrentHashMap.newKeySet();
  private final Map<Replica, Long> counted = new ConcurrentHashMap<>();

  private record Replica(int node, int shard) {}

  public Verifier(ShardMap shardMap, Head version) {
    this.shardMap = shardMap;
    this.scheduler = shardMap.context.scheduler();
    this.version = version;
    this.strings = version.size() - shardMap.spec.emptyHead().size();
  }

  public Verification run() {
    Layout layout;
    do {
      layout = shardMap.layout();
      checkAll(layout);
    } while (shardMap.layout().epoch() != layout.epoch());
    LongSummaryStatistics found = countsIn(layout);
    long expected = strings * shardMap.spec.replicas();
    if (problems.isEmpty() && found.getSum() != expected) {
      problems.add("The replicas hold " + found.getSum() + " strings, not " + expected + ".");
    }
    return new Verification(
        version.version(), found.getCount(), found.getSum(), List.copyOf(problems));
  }

  private LongSummaryStatistics countsIn(Layout layout) {
    return counted.entrySet().stream()
        .filter(entry -> layout.holds(entry.getKey().node(), entry.getKey().shard()))
        .mapToLong(Map.Entry::getValue)
        .summaryStatistics();
  }

  private void checkAll(Layout layout) {
    int[] nodes = layout.nodes();
    int atANode = Math.max(LEAST_AT_A_NODE, REPLICAS_AT_ONCE / nodes.length);
    // Not in shard order: neighbouring shards share their holders, so most nodes would stand idle.
    scheduler.parallel(
        nodes.length,
        NODES_AT_ONCE,
        n -> {
          int[] shards = layout.shardsOf(nodes[n]);
          scheduler.parallel(shards.length, atANode, s -> check(nodes[n], shards[s]));
        });
  }

  /** Leaves a replica that has moved to the next pass. */
  private void check(int node, int shard) {
    String where = "Node " + shardMap.topology().member(node).address();
    Duration patience =
        shardMap
            .context
            .options()
            .timeout()
            .plus(PATIENCE_PER_STRING.multipliedBy(strings / shardMap.spec.shards()));
    Replica replica = new Replica(node, shard);
    Deadline catchUp = new Deadline(scheduler, CATCH_UP);
    while (!givenUp.contains(node)
        && !counted.containsKey(replica)
        && shardMap.layout().holds(node, shard)) {
      try {
        Reply.Verified answer =
            shardMap
                .call(node, new NodeRequest.Verify(shardMap.spec.id(), version, shard))
                .await(patience);
        if (!answer.problem().isEmpty()) {
          problems.add(
              where + ": " + answer.problem() + " It will be repaired from the other replicas.");
        }
        counted.put(replica, answer.strings());
      } catch (PermacodeException e) {
        if (e.kind() == PermacodeException.Kind.DENIED) {
          throw e;
        } else if (catchUp.passed() && givenUp.add(node)) {
          problems.add(where + " could not be checked. " + e.getMessage());
        }
        shardMap.refreshSoon();
        scheduler.sleep(PAUSE);
      }
    }
  }
}
