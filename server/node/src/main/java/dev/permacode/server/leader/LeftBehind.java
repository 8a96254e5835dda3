package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Lease;
import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.NodeRequest;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Topology;
import dev.permacode.records.Command;
import dev.permacode.server.catalog.Catalog;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The nodes that have not followed since the catalog gave up voters or its witness. They may run on
 * behind a cut, under leases from the old voters or the old witness, which no erasure reaches.
 */
final class LeftBehind {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Duration TICK = Duration.ofSeconds(2);

  private final Office office;
  private final Catalog catalog;
  private final Pulses pulses;
  private final boolean needsALabel;

  /** The old side may have given a lease just before the last node left it. */
  private volatile Deadline lastLease;

  LeftBehind(Office office, Pulses pulses, boolean needsALabel) {
    this.office = office;
    this.catalog = office.catalog;
    this.pulses = pulses;
    this.needsALabel = needsALabel;
    this.lastLease = new Deadline(office.scheduler, Duration.ZERO);
  }

  /** Asks early, since a node that follows now may be down at the next erasure. */
  void run() {
    while (office.isHeld()) {
      office.rest.await();
      office.scheduler.sleep(TICK);
      try {
        var _ = call();
      } catch (PermacodeException nextTime) {
        System.getLogger(LeftBehind.class.getName()).log(Level.DEBUG, nextTime.getMessage());
      }
    }
  }

  /** Notes those that have followed, and returns the others' addresses. */
  List<String> call() {
    // The label comes first, so that an answer can't count for a later change of the witness.
    long label = catalog.witness();
    if (label != 0 || !needsALabel) {
      int[] followers = followersAmong(catalog.leftBehind(), label);
      if (followers.length > 0) {
        lastLease = new Deadline(office.scheduler, Lease.LONGEST);
        forget(followers, label);
      }
    }
    return catalog.leftBehind().stream().map(it -> it.address().toString()).toList();
  }

  private int[] followersAmong(List<Member> nodes, long label) {
    Topology topology = catalog.topology();
    NodeRequest.CheckSide question =
        new NodeRequest.CheckSide(label, office.consensus.leadingTerm());
    Map<Integer, Call<Reply.Done>> calls = new LinkedHashMap<>();
    nodes.stream()
        .filter(it -> pulses.isUp(it.id()))
        .forEach(it -> calls.put(it.id(), office.call(topology, it.id(), question)));
    Deadline patience = new Deadline(office.scheduler, PATIENCE);
    IntStream.Builder followers = IntStream.builder();
    calls.forEach(
        (node, call) -> {
          try {
            var _ = call.await(patience.left());
            followers.add(node);
          } catch (PermacodeException notYet) {
            call.cancel();
          }
        });
    return followers.build().toArray();
  }

  /** On an operator's word that they are stopped. */
  void forgetAll() {
    int[] nodes = catalog.leftBehind().stream().mapToInt(Member::id).toArray();
    if (nodes.length > 0) {
      forget(nodes, catalog.witness());
    }
  }

  private void forget(int[] nodes, long label) {
    office.await(office.submitInThisTerm(new Command.NoteFollowers(nodes, label)));
  }

  Duration leaseLeft() {
    return lastLease.left();
  }
}
