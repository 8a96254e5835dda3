package dev.permacode.server.leader;

import dev.permacode.consensus.Position;
import dev.permacode.core.protocol.Milestone;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;

/** Names the catalog's {@link Milestone} to the nodes, and judges those that they remember. */
final class Milestones {
  private enum Finding {
    HELD,
    FORGIVEN,
    LOST
  }

  private record Judged(Milestone.Entry at, Finding finding) {}

  private final Office office;

  /** By node. */
  private final Map<Integer, Judged> judged = new ConcurrentSkipListMap<>();

  /**
   * For each resumption that only nodes know, how many the catalog had when it was first told of.
   */
  private final Map<Milestone.Resumption, Integer> rivals = new HashMap<>();

  private Milestone current = Milestone.NONE;

  Milestones(Office office) {
    this.office = office;
  }

  /** It stays the same for as long as its digest does, so that nodes have few to tell of. */
  synchronized Milestone current() {
    Milestone now = office.catalog.milestone();
    if (current.equals(Milestone.NONE) || now.digest() != current.digest()) {
      Position at = office.consensus.committed();
      current =
          new Milestone(
              new Milestone.Entry(at.term(), at.index()),
              now.digest(),
              now.resumptions(),
              now.rules(),
              now.erasures());
    }
    return current;
  }

  /** Returns whether the node has seen a change that the catalog has lost. */
  boolean isLost(int node, Milestone seen) {
    Optional<Judged> before =
        Optional.ofNullable(judged.get(node)).filter(it -> it.at().equals(seen.at()));
    if (before.filter(it -> it.finding() != Finding.LOST).isPresent()) {
      return false;
    }
    Finding finding = judge(seen);
    if (finding == Finding.LOST && before.isEmpty()) {
      // It may only be from a later leader than this one.
      office.barrier();
    }
    judged.put(node, new Judged(seen.at(), finding));
    return finding == Finding.LOST;
  }

  boolean isHeld(Milestone seen) {
    return office.consensus.mayHold(new Position(seen.at().term(), seen.at().index()));
  }

  private Finding judge(Milestone seen) {
    if (isHeld(seen)) {
      return Finding.HELD;
    }
    Milestone now = current();
    // Two histories that were resumed equally often have one digest.
    boolean isSame = seen.digest() == now.digest() && seen.resumptions().equals(now.resumptions());
    return isSame || isResumedSince(seen) ? Finding.FORGIVEN : Finding.LOST;
  }

  /** The nodes that have seen a change which the catalog has lost. */
  List<Integer> nodesThatSawALoss() {
    return judged.entrySet().stream()
        .filter(it -> it.getValue().finding() == Finding.LOST)
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Whether an operator has chosen this history since it parted from the one that was seen. If that
   * was resumed too, nothing tells which word was the later, unless this leader has taken one
   * since.
   */
  synchronized boolean isResumedSince(Milestone seen) {
    List<Milestone.Resumption> own = current().resumptions();
    boolean overrulesAll = true;
    for (Milestone.Resumption theirs : seen.resumptions()) {
      overrulesAll &=
          own.contains(theirs) || rivals.computeIfAbsent(theirs, _ -> own.size()) < own.size();
    }
    return overrulesAll && !seen.resumptions().containsAll(own);
  }

  /** A catalog in which everything is stopped may yet be put aside, so no node remembers it. */
  Milestone.Verdict verdict(boolean nodesAreHeard) {
    return new Milestone.Verdict(
        nodesAreHeard && office.catalog.isAnyOpen() ? Optional.of(current()) : Optional.empty(),
        entriesFound(Finding.HELD),
        entriesFound(Finding.FORGIVEN));
  }

  private List<Milestone.Entry> entriesFound(Finding finding) {
    return judged.values().stream()
        .filter(it -> it.finding() == finding)
        .map(Judged::at)
        .distinct()
        .toList();
  }
}
