package dev.permacode.client.read;

import dev.permacode.client.Verification;
import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.ClusterStatus.NodeStatus;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Has each node reread from its disk every file that the dictionary depends on, and every replica
 * prove itself against the catalog's digests. Adds up their counts.
 */
public final class Verifier {
  private static final int NODES_AT_ONCE = 256;

  /** In a small cluster. A large one has a few at each node. */
  private static final int REPLICAS_AT_ONCE = 128;

  private static final int LEAST_AT_A_NODE = 2;

  /** For a replica to finish copying the newest version. */
  private static final Duration CATCH_UP = Duration.ofSeconds(5);

  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Duration PATIENCE_PER_STRING = Duration.ofNanos(100_000);

  /** While loads fill a common disk, each of its checks gets about 2 MB a second. */
  private static final Duration PATIENCE_PER_BYTE = Duration.ofNanos(500);

  private static final int FILES_AT_A_NODE = 2;

  private final ShardMap shardMap;
  private final Scheduler scheduler;
  private final Head version;
  private final long strings;
  private final Set<String> problems = new ConcurrentSkipListSet<>();
  private final Set<Integer> givenUp = ConcurrentHashMap.newKeySet();
  private final Map<Replica, Long> counted = new ConcurrentHashMap<>();

  private final Set<Integer> reread = ConcurrentHashMap.newKeySet();

  private record Replica(int node, int shard) {}

  public Verifier(ShardMap shardMap, Lineage lineage) {
    this.shardMap = shardMap;
    this.scheduler = shardMap.context.scheduler();
    this.version = lineage.head();
    this.strings = version.size() - shardMap.spec.emptyHead().size() - lineage.retired();
  }

  public Verification run() {
    Set<Integer> running = runningNodes();
    Layout layout;
    do {
      layout = shardMap.layout();
      checkAll(layout, running);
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

  /** Even one with none of the shards may be a voter, or be given some on the word of its files. */
  private Set<Integer> runningNodes() {
    try {
      ClusterStatus status = shardMap.context.ask(new CatalogRequest.Status(true));
      shardMap.follow(shardMap.context.ask(new CatalogRequest.Revision(shardMap.spec.id())));
      return status.nodes().stream()
          .filter(NodeStatus::up)
          .map(NodeStatus::id)
          .collect(Collectors.toSet());
    } catch (PermacodeException e) {
      e.rethrowUnless(PermacodeException.Kind.UNAVAILABLE);
      problems.add("The catalog could not be checked. " + e.getMessage());
      return Set.of();
    }
  }

  private void checkAll(Layout layout, Set<Integer> running) {
    int[] nodes =
        IntStream.concat(IntStream.of(layout.nodes()), running.stream().mapToInt(id -> id).sorted())
            .distinct()
            .toArray();
    int atANode = Math.max(LEAST_AT_A_NODE, REPLICAS_AT_ONCE / nodes.length);
    // Not in shard order: neighbouring shards share their holders, so most nodes would stand idle.
    scheduler.parallel(
        nodes.length,
        NODES_AT_ONCE,
        n -> {
          int node = nodes[n];
          checkFiles(
              node, () -> running.contains(node) || shardMap.layout().shardsOf(node).length > 0);
          int[] shards = layout.shardsOf(node);
          scheduler.parallel(shards.length, atANode, s -> checkReplica(node, shards[s]));
        });
  }

  private void checkFiles(int node, BooleanSupplier matters) {
    if (!reread.add(node)) {
      return;
    }
    long dictionary = shardMap.spec.id();
    List<Reply.StoredFile> files =
        ask(node, new NodeRequest.ListFiles(dictionary), Duration.ZERO, matters)
            .map(Reply.Files::files)
            .orElse(List.of());
    scheduler.parallel(
        files.size(),
        FILES_AT_A_NODE,
        f ->
            ask(
                    node,
                    new NodeRequest.CheckFile(dictionary, files.get(f).name()),
                    PATIENCE_PER_BYTE.multipliedBy(files.get(f).bytes()),
                    matters)
                .ifPresent(answer -> noteDamage(node, answer)));
  }

  /** Leaves a replica that has moved to the next pass. */
  private void checkReplica(int node, int shard) {
    Replica replica = new Replica(node, shard);
    ask(
            node,
            new NodeRequest.Verify(shardMap.spec.id(), version, shard),
            PATIENCE_PER_STRING.multipliedBy(strings / shardMap.spec.shards()),
            () -> !counted.containsKey(replica) && shardMap.layout().holds(node, shard))
        .ifPresent(
            answer -> {
              noteDamage(node, answer);
              counted.put(replica, answer.strings());
            });
  }

  private void noteDamage(int node, Reply.Verified answer) {
    if (!answer.problem().isEmpty()) {
      problems.add(nameOf(node) + ": " + answer.problem() + " It is being repaired.");
    }
  }

  /** Tries for as long as the answer matters. A node that keeps failing is a problem. */
  private <R extends Reply> Optional<R> ask(
      int node, NodeRequest<R> request, Duration work, BooleanSupplier matters) {
    Duration patience = shardMap.context.options().timeout().plus(work);
    Deadline catchUp = new Deadline(scheduler, CATCH_UP);
    while (!givenUp.contains(node) && matters.getAsBoolean()) {
      try {
        return Optional.of(shardMap.call(node, request).await(patience));
      } catch (PermacodeException e) {
        if (e.kind() == PermacodeException.Kind.DENIED) {
          throw e;
        } else if (catchUp.passed() && givenUp.add(node) && !hasLeft(node)) {
          problems.add(nameOf(node) + " could not be checked. " + e.getMessage());
        }
        shardMap.refreshSoon();
        scheduler.sleep(PAUSE);
      }
    }
    return Optional.empty();
  }

  /** One with no shards is checked only while it is up, which the leader learns a little late. */
  private boolean hasLeft(int node) {
    return shardMap.layout().shardsOf(node).length == 0 && !runningNodes().contains(node);
  }

  private String nameOf(int node) {
    return "Node " + shardMap.topology().member(node).address();
  }
}
