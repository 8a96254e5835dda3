package dev.permacode.server.leader;

import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.Reply;
import dev.permacode.server.witness.WitnessWatch;
import java.util.List;
import java.util.function.Predicate;

/**
 * Passes the lead from a leader that can't use the witness to a voter that can. Each voter tries
 * the witness itself, and tells the result in its health. An heir must have just reached it, since
 * it takes a while to find a witness silent. One such voter is enough, since the others' votes need
 * no witness. With none the leader stays, as a new one could not even say what is latest.
 */
record Heirs(Office office, Pulses pulses) {
  void handOverIfInTrouble(Address self) {
    if (pulses
        .healthAt(self)
        .filter(it -> !it.reachesWitness() || isOwnTrouble(it.trouble()))
        .isEmpty()) {
      return;
    }
    // A voter whose witness lags may only be showing the leader's trouble, or may have a copy.
    List<Address> untroubled = reachersWhoseTrouble(String::isEmpty);
    List<Address> heirs =
        untroubled.isEmpty() ? reachersWhoseTrouble(WitnessWatch::isOnlyBehind) : untroubled;
    if (!heirs.isEmpty()) {
      office.await(office.consensus.handOverLeadTo(heirs::contains));
    }
  }

  private static boolean isOwnTrouble(String trouble) {
    return !trouble.isEmpty() && !WitnessWatch.isOnlyBehind(trouble);
  }

  private List<Address> reachersWhoseTrouble(Predicate<String> test) {
    return office.consensus.voters().stream()
        .filter(
            voter ->
                pulses
                    .healthAt(voter)
                    .filter(Reply.Health::reachesWitness)
                    .map(Reply.Health::trouble)
                    .filter(test)
                    .isPresent())
        .toList();
  }
}
