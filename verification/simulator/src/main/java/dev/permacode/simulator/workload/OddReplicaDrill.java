package dev.permacode.simulator.workload;

import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Request;
import dev.permacode.core.wire.Codec;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Observer;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * One of three or more replicas acknowledges wrong content. The others must commit at once (R7).
 */
public final class OddReplicaDrill implements Observer {
  /** A load that is prepared has one before that returns, and one after. */
  private record Turn(long attempt, long parent, long epoch, boolean prepared) {}

  private final Layout layout;
  private final LoadJob job;
  private final Map<Long, Turn> turnsByRound = new LinkedHashMap<>();

  /** For each round of each turn, the nodes that have acknowledged all of their shards. */
  private final Map<Turn, Map<Long, Set<Integer>>> rounds = new LinkedHashMap<>();

  /** Repeats of their messages may still be on their way. */
  private final long earlierAttempts;

  private boolean garbled;

  private OddReplicaDrill(Layout layout, LoadJob job, long earlierAttempts) {
    this.job = job;
    this.layout = layout;
    this.earlierAttempts = earlierAttempts;
  }

  /** The cluster must be whole. */
  public static void run(Workload workload) {
    Cluster cluster = workload.cluster;
    Layout layout = cluster.truth.layout();
    if (layout.spec().replicas() < 3) {
      return;
    }
    LoadJob job = workload.newJob();
    OddReplicaDrill drill = new OddReplicaDrill(layout, job, cluster.truth.catalog().lastAttempt());
    cluster.observe(drill);
    String odd = cluster.truth.catalog().topology().member(layout.holders()[0]).address().host();
    cluster.world.log("FAULT", () -> odd + " acknowledges other strings than it has");
    cluster.world.allowLoggedErrors(true);
    cluster.network.garbleRepliesOf(odd, drill::garble);
    job.start();
    workload.checks.recovery().await(workload::unfinished);
    cluster.network.garbleRepliesOf(odd, UnaryOperator.identity());
    cluster.world.runFor(Duration.ofSeconds(1));
    cluster.world.allowLoggedErrors(false);
    if (drill.rounds.values().stream().mapToLong(drill::extraRounds).sum() > 0) {
      throw new Violation("OddReplicaDrill", "one wrong replica cost a load its turn");
    }
    cluster.coverage.reachIf(drill.garbled, Case.R7_ODD_REPLICA_OUTVOTED);
  }

  /** A round in which a sound replica has yet to stage may rightly run out. */
  private long extraRounds(Map<Long, Set<Integer>> turn) {
    return turn.values().stream()
        .limit(turn.size() - 1L)
        .filter(nodes -> nodes.size() == layout.nodes().length)
        .count();
  }

  private byte[] garble(byte[] reply) {
    if (!(Codec.decode(Reply.class, reply) instanceof Reply.Rebased right)) {
      return reply;
    }
    garbled = true;
    List<Reply.Acknowledgement> wrong =
        right.shards().stream()
            .map(it -> new Reply.Acknowledgement(it.shard(), it.count() + 1, ~it.digest()))
            .toList();
    return Codec.encode(
        Reply.class, new Reply.Rebased(right.node(), right.rebase(), right.parentDigest(), wrong));
  }

  @Override
  public void reply(SimProcess from, SimProcess to, Request<?> request, Reply reply) {
    if (request instanceof NodeRequest.Rebase rebase
        && rebase.staging().attempt() > earlierAttempts
        && reply instanceof Reply.Rebased answer
        && answer.shards().size() == layout.shardsOf(answer.node()).length) {
      Turn turn =
          turnsByRound.computeIfAbsent(
              rebase.rebase(),
              _ ->
                  new Turn(
                      rebase.staging().attempt(),
                      rebase.parent().version(),
                      rebase.epoch(),
                      job.wasPrepared()));
      rounds
          .computeIfAbsent(turn, _ -> new LinkedHashMap<>())
          .computeIfAbsent(rebase.rebase(), _ -> new HashSet<>())
          .add(answer.node());
    }
  }
}
