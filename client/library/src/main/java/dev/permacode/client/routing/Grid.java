package dev.permacode.client.routing;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Routing;
import dev.permacode.core.protocol.Tree;
import dev.permacode.core.wire.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Spares each of many writers a connection to each of many nodes. The nodes stand in a square. A
 * writer has a row, and sends all that it has for a column to that column's node in its row, which
 * merges it with what the row's other writers have. Only answers come back this way: what fails is
 * for the {@link Router} to send directly, so no node gets a strike on a relay's word.
 */
public final class Grid {
  /** With more than this for each node, sending the bytes twice costs more than the messages. */
  private static final long MAX_WEIGHT_PER_NODE = 128 << 10;

  /** A writer reaches up to so many groups of nodes directly. A new peer costs it 5 ms. */
  private static final int MOST_GROUPS = 2;

  /** A peer then costs only two calls, and a slow relay would hold up its whole row and column. */
  private static final int MOST_GROUPS_IF_CONNECTED = 16;

  private static final Duration LOOK_EVERY = Duration.ofMillis(100);

  private final ShardMap shardMap;
  private final Scheduler scheduler;
  private final int width;
  private final int row;
  private final ServerChoice choice;
  private final Liveness liveness;
  private final Set<Integer> failedRelays = ConcurrentHashMap.newKeySet();
  private final boolean isCrowded;
  private final AtomicInteger bundlesSent = new AtomicInteger();
  private final AtomicInteger bundlesAnswered = new AtomicInteger();
  private volatile boolean worthwhile;
  private volatile boolean isLight;

  /** For one of {@code writers} that send at about the same time. */
  Grid(ShardMap shardMap, ServerChoice choice, Liveness liveness, int writer, int writers) {
    int nodes = shardMap.topology().members().size();
    int fanOut = shardMap.context.fanOut();
    this.shardMap = shardMap;
    this.scheduler = shardMap.context.scheduler();
    this.choice = choice;
    this.liveness = liveness;
    this.width = Tree.widthFor(nodes, 1);
    this.row = writer % width;
    this.isCrowded = writers >= fanOut && nodes > fanOut * MOST_GROUPS;
    this.worthwhile =
        isCrowded
            && (!shardMap.context.transport().keepsConnections()
                || nodes > fanOut * MOST_GROUPS_IF_CONNECTED);
  }

  /** From now on requests cost less than their messages do, even on connections that are open. */
  public void expectLightWork() {
    worthwhile = isCrowded;
    isLight = true;
    bundlesSent.set(0);
    bundlesAnswered.set(0);
    liveness.expectLightWork();
  }

  /** Whether to send work of this size through the grid. Once the answer is no, it stays no. */
  public boolean takes(long weight) {
    if (worthwhile && weight > MAX_WEIGHT_PER_NODE * width * width) {
      worthwhile = false;
    }
    return worthwhile;
  }

  boolean isInUse() {
    return worthwhile;
  }

  /** Joins the lists of the nodes of each column. */
  public <T> List<List<T>> byColumn(Map<Integer, List<T>> byNode) {
    Map<Integer, List<T>> columns = new TreeMap<>();
    byNode.forEach(
        (node, own) -> columns.computeIfAbsent(node / width, c -> new ArrayList<>()).addAll(own));
    return List.copyOf(columns.values());
  }

  /**
   * Takes requests through the relay of the first one's column, and returns the answers that it
   * got, by node.
   */
  Map<Integer, Reply.Blocks> carry(List<NodeRequest.Stop> stops, Routing routing) {
    List<byte[]> replies =
        relayFor(stops.get(0).node(), routing)
            .map(relay -> ask(relay, stops, routing))
            .orElse(List.of());
    Map<Integer, Reply.Blocks> answers = new TreeMap<>();
    for (int i = 0; i < replies.size(); i++) {
      if (replies.get(i).length > 0
          && Codec.decode(Reply.class, replies.get(i)) instanceof Reply.Blocks answer) {
        answers.put(stops.get(i).node(), answer);
      }
    }
    return answers;
  }

  /** The column's node in this row or, if that is in trouble, in the next. */
  private Optional<Integer> relayFor(int node, Routing routing) {
    List<Member> members = shardMap.topology().members();
    int first = node - node % width;
    int height = Math.min(width, members.size() - first);
    return IntStream.range(row, row + height)
        .mapToObj(place -> first + place % height)
        .filter(id -> !routing.isAvoided(id) && !failedRelays.contains(id))
        .filter(id -> !members.get(id).draining())
        .findFirst();
  }

  private List<byte[]> ask(int relay, List<NodeRequest.Stop> stops, Routing routing) {
    Call<Reply.Blocks> call = shardMap.call(relay, new NodeRequest.Bundle(stops));
    bundlesSent.incrementAndGet();
    boolean wasAmongTheLast = false;
    Liveness.Watch watch = liveness.watch(Router.Route.to(relay, routing), call);
    int[] others =
        stops.stream()
            .mapToInt(NodeRequest.Stop::node)
            .filter(node -> node != relay)
            .limit(2)
            .toArray();
    while (!scheduler.await(call.future(), LOOK_EVERY)
        && !watch.isHopeless(others)
        && call.age().compareTo(NodeRequest.Bundle.PATIENCE) < 0) {
      // The relay would go on waiting for that node. What is sent again joins the first request.
      if (wasAmongTheLast
          || stops.stream()
              .anyMatch(it -> choice.isRerouted(Router.Route.to(it.node(), routing)))) {
        call.cancel();
        return List.of();
      }
      // Light work is cheap to repeat directly, so one slow relay need not set its time.
      wasAmongTheLast = isLight && 3 * bundlesAnswered.get() >= 2 * bundlesSent.get();
    }
    bundlesAnswered.incrementAndGet();
    try {
      return call.result().blocks();
    } catch (PermacodeException relayFailed) {
      failedRelays.add(relay);
      return List.of();
    }
  }
}
