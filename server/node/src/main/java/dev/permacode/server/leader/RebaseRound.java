package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Reply.Acknowledgement;
import dev.permacode.core.protocol.SparseRun;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.protocol.Topology;
import dev.permacode.records.Attempt;
import dev.permacode.records.Command;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gathers, for one head and epoch, matching acknowledgements from a majority of each shard (R7). A
 * replica whose content differs is told to check itself.
 */
final class RebaseRound implements Poll.Listener<Reply.Rebased>, AutoCloseable {
  private static final System.Logger LOG = System.getLogger(RebaseRound.class.getName());
  private static final Duration PAUSE = Duration.ofMillis(20);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Office office;
  private final long[] runs;
  private final Instant began;
  private final Topology topology;
  private final Layout layout;
  private final int[] nodes;
  private final NodeRequest.Rebase request;
  private final Poll<Reply.Rebased> poll;
  private final Quorums<Acknowledgement> acknowledged;
  private final Map<Integer, String> trouble = new TreeMap<>();

  /** How often each node has answered. An only replica is asked a second time at once. */
  private final Map<Integer, Integer> answers = new TreeMap<>();

  RebaseRound(
      Office office, Signal news, Attempt attempt, long[] runs, Optional<SparseRun> onlyRun) {
    this.office = office;
    this.runs = runs;
    this.began = office.scheduler.now();
    this.topology = office.catalog.topology();
    this.layout = topology.layout(attempt.dictionary());
    Head head = office.catalog.head(attempt.dictionary());
    this.nodes = layout.nodes();
    this.request =
        new NodeRequest.Rebase(
            attempt.dictionary(),
            StagingId.of(attempt.id(), runs),
            office.scheduler.randomLong(),
            layout.epoch(),
            head,
            onlyRun);
    this.poll = new Poll<>(office, news);
    this.acknowledged = new Quorums<>(layout);
  }

  /** Takes in answers and asks again. Returns whether the load may commit. */
  boolean advance() {
    poll.collect(PATIENCE, this);
    if (acknowledged.allReached()) {
      return true;
    }
    boolean[] needed = new boolean[topology.members().size()];
    acknowledged
        .unreached()
        .forEach(
            shard -> {
              for (int node : layout.holdersOf(shard)) {
                needed[node] |= !acknowledged.hasAnswered(node, shard);
              }
            });
    poll.ask(topology, Arrays.stream(nodes).filter(node -> needed[node]), request, PAUSE);
    if (layout.spec().majority() == 1) {
      poll.ask(
          topology,
          Arrays.stream(nodes).filter(node -> needed[node] && answers.getOrDefault(node, 0) == 1),
          request,
          Duration.ZERO);
    }
    return false;
  }

  @Override
  public void answered(int node, Reply.Rebased answer) {
    if (answer.node() != node
        || answer.rebase() != request.rebase()
        || answer.parentDigest() != request.parent().digest()) {
      failed(node, "It acknowledged another version.");
      return;
    }
    trouble.put(node, "It is still catching up.");
    answers.merge(node, 1, Integer::sum);
    for (Acknowledgement content : answer.shards()) {
      acknowledged.countSeconded(node, content.shard(), content);
    }
  }

  @Override
  public void failed(int node, String why) {
    trouble.put(node, why);
  }

  Command.Commit commit() {
    return commitOf(acknowledged.agreed());
  }

  /**
   * The record under its checksum. No replica could follow one with a wrong bit, so it is worked
   * out again from other answers.
   */
  byte[] encode(Command.Commit commit) {
    byte[] record = office.encode(commit);
    if (!Arrays.equals(
            record, office.encode(commitOf(acknowledged.seconded()).with(commit.values())))
        || !StagingId.of(commit.attempt(), commit.runs()).equals(request.staging())) {
      String fault = "The record of a commit changed in memory. Test this machine's memory.";
      LOG.log(Level.WARNING, fault);
      throw PermacodeException.unavailable(fault);
    }
    return record;
  }

  private Command.Commit commitOf(Stream<Acknowledgement> shards) {
    List<Acknowledgement> added = shards.filter(c -> c.count() > 0).toList();
    return new Command.Commit(
            request.staging().attempt(),
            request.parent(),
            request.epoch(),
            runs,
            request.rebase(),
            added.stream().mapToInt(Acknowledgement::shard).toArray(),
            added.stream().mapToInt(Acknowledgement::count).toArray(),
            added.stream().mapToLong(Acknowledgement::digest).toArray(),
            office.era)
        .at(began);
  }

  String waitingFor(IntPredicate isUp) {
    return acknowledged
        .unreached()
        .filter(shard -> acknowledged.contradicted(shard).length > 0)
        .mapToObj(shard -> describeDispute(shard) + " Start its other nodes, if any are down.")
        .findFirst()
        .orElseGet(() -> acknowledged.explain(topology, trouble, isUp));
  }

  private String describeDispute(int shard) {
    return "Replicas of shard %d disagree on a load's new strings. Their files are being checked on %s."
        .formatted(
            shard,
            Arrays.stream(acknowledged.contradicted(shard))
                .mapToObj(node -> topology.member(node).toString())
                .collect(Collectors.joining(" and ")));
  }

  /**
   * Should this not arrive, the next round sends it again, or the commit itself shows the error.
   */
  private void askForRecheck(int shard) {
    LOG.log(Level.ERROR, describeDispute(shard));
    for (int node : acknowledged.contradicted(shard)) {
      office.call(topology, node, new NodeRequest.Recheck(request.dictionary(), shard));
    }
  }

  @Override
  public void close() {
    acknowledged.disputed().forEach(this::askForRecheck);
    poll.close();
  }
}
