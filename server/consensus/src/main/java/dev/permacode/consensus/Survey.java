package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * One round of asking voters how far they are.
 *
 * @param silent for each voter that gave no status, a clause that names it and the cause
 */
record Survey(Roster roster, Map<Integer, VoterStatus> answers, List<String> silent) {
  /** Asks every seat but one, and waits for them all. */
  static Survey take(Peers peers, int skippedSeat) {
    Roster roster = peers.roster();
    Map<Integer, CompletableFuture<VoterStatus>> asked = new TreeMap<>();
    roster.seatsBut(skippedSeat).forEach(seat -> asked.put(seat, peers.status(roster, seat)));
    Map<Integer, VoterStatus> answers = new TreeMap<>();
    List<String> silent = new ArrayList<>();
    asked.forEach(
        (seat, answer) -> {
          try {
            answers.put(seat, answer.join());
          } catch (CompletionException failure) {
            silent.add(Failures.reason(failure));
          }
        });
    return new Survey(roster, answers, silent);
  }

  /**
   * The cluster that this voter belongs to. An identity binds only a voter that holds entries. One
   * that holds none follows those who do, or the first seat if nobody does.
   *
   * @param fresh the identity to use if this voter turns out to found the cluster
   * @throws PermacodeException if that cannot be told, with what to do about it
   */
  long cluster(int ownSeat, VoterStatus own, long fresh) {
    if (!silent.isEmpty()) {
      throw PermacodeException.unavailable(
          "A catalog voter that has restarted must hear from every other voter, but "
              + String.join(", and ", silent)
              + ". Start it. If it is gone for good, drain it, or start a node with an empty folder"
              + " at its address.");
    }
    Map<Integer, VoterStatus> all = new TreeMap<>(answers);
    all.put(ownSeat, own);
    Map<Long, List<Address>> holders = new TreeMap<>();
    all.forEach(
        (seat, status) -> {
          if (status.holdsEntries()) {
            holders
                .computeIfAbsent(status.cluster(), _ -> new ArrayList<>())
                .add(roster.address(seat));
          }
        });
    if (holders.size() > 1) {
      throw PermacodeException.unavailable(
          "The catalog voters hold the data of different clusters: "
              + holders.values()
              + ". Restart the stray voter with its own data folder, or with an empty one.");
    }
    if (holders.size() == 1) {
      return holders.keySet().iterator().next();
    }
    if (all.values().stream().anyMatch(VoterStatus::setAside)) {
      throw PermacodeException.damaged(
          "No voter of "
              + roster.addresses()
              + " has an undamaged catalog."
              + " Restore one voter's catalog folder from a copy.");
    }
    long founded = all.values().iterator().next().cluster();
    if (founded == 0 && ownSeat != 0) {
      throw PermacodeException.unavailable(
          "Waiting for "
              + roster.address(0)
              + " to found the catalog, which it does once it reaches every voter.");
    }
    return founded == 0 ? fresh : founded;
  }
}
