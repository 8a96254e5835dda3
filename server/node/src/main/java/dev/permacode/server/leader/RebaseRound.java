package dev.permacode.server.leader;

import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Reply.Acknowledgement;
import dev.permacode.core.protocol.StagingId;
import dev.permacode.core.protocol.Topology;
import dev.permacode.records.Attempt;
import dev.permacode.records.Command;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gathers, for one head and epoch, matching acknowledgements from a majority of each shard (R7).
 */
final class RebaseRound implements Poll.Listener<Reply.Rebased>, AutoCloseable {
  private static final System.Logger LOG = System.getLogger(RebaseRound.class.getName());
  private static final Duration PAUSE = Duration.ofMillis(20);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final long[] runs;
  private final Topology topology;
  private final int[] nodes;
  private final NodeRequest.Rebase request;
  private final Poll<Reply.Rebased> poll;
  private final Quorums quorums;
  private final @Nullable Acknowledgement[] contents;
  private final Map<Integer, String> trouble = new TreeMap<>();

  RebaseRound(Office office, Signal news, Attempt attempt, long[] runs) {
    this.runs = runs;
    this.topology = office.catalog.topology();
    Layout layout = topology.layout(attempt.dictionary());
    Head head = office.catalog.head(attempt.dictionary());
    this.nodes = layout.nodes();
    this.request =
        new NodeRequest.Rebase(
            attempt.dictionary(),
            StagingId.of(attempt.id(), runs),
            office.scheduler.randomLong(),
            layout.epoch(),
            head);
    this.poll = new Poll<>(office, news);
    this.quorums = new Quorums(layout);
    this.contents = new Acknowledgement[layout.spec().shards()];
  }

  /** Takes in answers and asks again. Returns whether the load may commit. */
  boolean advance() {
    poll.collect(PATIENCE, this);
    if (quorums.allReached()) {
      return true;
    }
    Layout layout = topology.layout(request.dictionary());
    boolean[] needed = new boolean[topology.members().size()];
    quorums
        .unreached()
        .forEach(
            shard -> {
              for (int node : layout.holdersOf(shard)) {
                needed[node] |= !quorums.hasConfirmed(node, shard);
              }
            });
    poll.ask(topology, Arrays.stream(nodes).filter(node -> needed[node]), request, PAUSE);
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
    for (Acknowledgement content : answer.shards()) {
      if (contents[content.shard()] == null) {
        contents[content.shard()] = content;
      }
      if (content.equals(contents[content.shard()])) {
        quorums.confirm(node, content.shard());
      } else {
        LOG.log(Level.ERROR, "Replicas of shard {0} disagree on a segment.", content.shard());
      }
    }
  }

  @Override
  public void failed(int node, String why) {
    trouble.put(node, why);
  }

  Command.Commit commit() {
    List<Acknowledgement> added =
        Arrays.stream(contents).map(Objects::requireNonNull).filter(c -> c.count() > 0).toList();
    return new Command.Commit(
        request.staging().attempt(),
        request.parent(),
        request.epoch(),
        runs,
        request.rebase(),
        added.stream().mapToInt(Acknowledgement::shard).toArray(),
        added.stream().mapToInt(Acknowledgement::count).toArray(),
        added.stream().mapToLong(Acknowledgement::digest).toArray());
  }

  String waitingFor() {
    return quorums.explain(topology, trouble);
  }

  @Override
  public void close() {
    poll.close();
  }
}
