package dev.permacode.server.leader;

import dev.permacode.core.protocol.Member;
import dev.permacode.core.protocol.Reply;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells a new leader whether nodes that have yet to give their evidence are worth waiting for.
 *
 * <p>After a mere election most nodes are in service when they are first asked, and a silent one is
 * down. Otherwise the cluster is starting, which is when folders may have been restored, and a
 * silent node may be a moment behind the rest. With one zone of three down and another restarted,
 * it is enough that the third has a voter that has run throughout. For one thread.
 */
final class RollCall {
  private final Set<Integer> unheard = new HashSet<>();
  private final Set<Integer> unfinished;
  private final int members;
  private int foundInService;
  private boolean hasVoterInService;

  RollCall(List<Member> all) {
    all.stream().filter(member -> !member.draining()).map(Member::id).forEach(unheard::add);
    this.unfinished = new HashSet<>(unheard);
    this.members = unheard.size();
  }

  /** An old voter is one that has run since a leader declared the cluster's start over. */
  void heard(int node, Reply.Start start, boolean isOldVoter) {
    boolean first = unheard.remove(node);
    if (start == Reply.Start.DONE) {
      unfinished.remove(node);
      foundInService += first ? 1 : 0;
      hasVoterInService |= first && isOldVoter;
    }
  }

  boolean expectsMore() {
    boolean isARestartBesideAnOutage =
        hasVoterInService && 3 * foundInService >= members && unheard.containsAll(unfinished);
    return !unfinished.isEmpty() && !isARestartBesideAnOutage && 2 * foundInService <= members;
  }
}
