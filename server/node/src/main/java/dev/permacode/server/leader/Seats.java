package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * Chooses the catalog's voters: successors for those that are drained or crowd a rack, and any that
 * are lacking.
 */
final class Seats {
  /** After that many failures, a node of any rack will do. */
  private static final int TRIES_FOR_A_RACK = 5;

  private final Office office;
  private final Pulses pulses;
  private final int wantedCount;

  /** A node that could not take a seat is asked again only after the others. */
  private final Map<Address, Integer> timesAsked = new HashMap<>();

  /** A voter that has moved is given this long to take its own seat back. */
  private final Deadline vacancy;

  /** Lets a new leader hear from every node, and spaces the moves that nobody has asked for. */
  private final Deadline spreading;

  private CompletableFuture<Boolean> change = CompletableFuture.completedFuture(true);

  Seats(Office office, Pulses pulses, int wantedCount) {
    this.office = office;
    this.pulses = pulses;
    this.wantedCount = wantedCount;
    this.vacancy = new Deadline(office.scheduler, Duration.ofSeconds(10));
    this.spreading = new Deadline(office.scheduler, Duration.ofSeconds(5));
  }

  /** Starts a change of voters if one is due and can be made. It does not wait for it. */
  void tend() {
    if (office.consensus.voters().stream().allMatch(this::hasMember)) {
      vacancy.restart();
    }
    var _ = begin(this::isLeaving);
  }

  /**
   * Starts to move one vote out of a rack that has too many. Nothing forces that move, so it waits
   * until every voter is sound and no dictionary is stopped.
   */
  synchronized void spreadOverRacks(Address leader) {
    List<Address> voters = office.consensus.voters();
    List<Member> seated = membersAt(voters);
    Optional<String> crowded = Racks.withTooManyVotes(seated);
    if (crowded.isEmpty() || !change.isDone() || !spreading.passed() || !isSettled(voters)) {
      return;
    }
    Optional<Member> successor =
        choose(
            seated,
            relievers(crowded.get(), seated).stream().filter(this::isSound).toList(),
            member -> timesAsked.getOrDefault(member.address(), 0));
    if (successor.isPresent()) {
      // A crowded rack has two voters at least, so the leader keeps its vote.
      Address leaving =
          seated.reversed().stream()
              .filter(it -> it.rack().equals(crowded.get()) && !it.address().equals(leader))
              .findFirst()
              .orElseThrow()
              .address();
      spreading.restart();
      seat(successor.get(), voters, voters.stream().filter(it -> !it.equals(leaving)).toList());
    }
  }

  private boolean isSettled(List<Address> voters) {
    return voters.size() >= wantedCount
        && voters.stream()
            .allMatch(it -> office.catalog.memberAt(it).filter(this::isSound).isPresent())
        && office.consensus.absentVoters().isEmpty()
        && pulses.hasEvidence()
        && office.catalog.topology().layouts().stream()
            .allMatch(it -> !office.catalog.state(it.spec().id()).isStopped());
  }

  private boolean isSound(Member member) {
    return !member.draining()
        && pulses.health(member.id()).filter(it -> it.trouble().isEmpty()).isPresent();
  }

  private List<Member> membersAt(List<Address> voters) {
    return voters.stream().flatMap(it -> office.catalog.memberAt(it).stream()).toList();
  }

  /** The running nodes whose rack would still have fewer votes than the crowded one has now. */
  private List<Member> relievers(String crowded, List<Member> seated) {
    List<Address> voters = seated.stream().map(Member::address).toList();
    return candidates(office.catalog.topology().members(), voters).stream()
        .filter(it -> !it.rack().isEmpty())
        .filter(it -> Racks.votesIn(it.rack(), seated) + 1 < Racks.votesIn(crowded, seated))
        .toList();
  }

  /** For status: names a rack that the catalog can't do without. */
  Optional<String> rackWarning() {
    List<Member> seated = membersAt(office.consensus.voters());
    return Racks.withTooManyVotes(seated)
        .filter(_ -> Racks.areInUse(office.catalog.topology()))
        .map(
            rack ->
                "Loads would stop with the loss of rack %s, which has %d of the catalog's %d voters. %s"
                    .formatted(
                        rack,
                        Racks.votesIn(rack, seated),
                        seated.size(),
                        relievers(rack, seated).isEmpty()
                            ? "Add nodes in other racks, and a vote will move there."
                            : "A vote will move out of it once all voters are sound."));
  }

  void refuseIfOnlyVoter(Address address) {
    if (wantedCount == 1 && office.consensus.voters().equals(List.of(address))) {
      throw PermacodeException.invalid(
          address
              + " is the catalog's only voter and seed, so its vote can't move. Restart the nodes"
              + " with three seeds first, or stop it and move its folder.");
    }
  }

  /** Returns once the node has no vote. If this throws, a later {@link #tend} may still move it. */
  void vacate(Address address) {
    Predicate<Address> leaves = voter -> voter.equals(address) || isLeaving(voter);
    while (office.consensus.voters().contains(address)) {
      office.await(begin(leaves).orElseThrow(this::noSuccessor));
    }
  }

  private PermacodeException noSuccessor() {
    String message =
        "The node is draining, but it votes in the catalog and no other node can take its seat."
            + " Its vote will move once you add a node.";
    // A spare node may be about to join, or be taking the vote already.
    return office.isNew() || office.consensus.voters().size() > wantedCount
        ? PermacodeException.unavailable(message)
        : new PermacodeException(PermacodeException.Kind.OUTCOME_UNKNOWN, message);
  }

  private boolean isLeaving(Address voter) {
    return voter.port() == 0
        || (isVacant(voter) && vacancy.passed())
        || office.catalog.memberAt(voter).filter(Member::draining).isPresent();
  }

  private boolean isVacant(Address voter) {
    return !hasMember(voter) && office.consensus.absentVoters().contains(voter);
  }

  private boolean hasMember(Address voter) {
    return office.catalog.memberAt(voter).isPresent();
  }

  private synchronized Optional<CompletableFuture<Boolean>> begin(Predicate<Address> leaves) {
    if (!change.isDone()) {
      return Optional.of(change);
    }
    // Read first: a voter that has moved is among them only if its seat is seen to have no member.
    List<Member> members = office.catalog.topology().members();
    List<Address> voters = office.consensus.voters();
    if (voters.stream().noneMatch(leaves) && voters.size() >= wantedCount) {
      return Optional.empty();
    } else if (!vacancy.passed()
        && !voters.stream().allMatch(it -> hasMember(it) || isVacant(it))) {
      return Optional.of(
          CompletableFuture.failedFuture(
              PermacodeException.unavailable("A catalog voter is joining or moving. Try again.")));
    }
    // A voter that has moved must not take another's seat, and leave its own vacant. Then comes one
    // that is down, since it holds up the change of any other.
    List<Address> absent = office.consensus.absentVoters();
    Optional<Address> leaving =
        voters.stream()
            .filter(voter -> leaves.test(voter) || isVacant(voter))
            .min(
                Comparator.comparing((Address voter) -> !isVacant(voter))
                    .thenComparing(voter -> !absent.contains(voter)))
            .filter(_ -> voters.size() > 1 || wantedCount > 1);
    if (leaving.isEmpty() && voters.size() >= wantedCount) {
      return Optional.empty();
    }
    List<Address> staying = new ArrayList<>(voters);
    leaving.ifPresent(staying::remove);
    Optional<Member> successor =
        choose(
            members.stream().filter(it -> staying.contains(it.address())).toList(),
            successors(members, voters, leaving.filter(this::isVacant).isPresent()),
            member -> timesAsked.getOrDefault(member.address(), 0));
    if (successor.isEmpty()) {
      return Optional.empty();
    }
    seat(successor.get(), voters, staying);
    return Optional.of(change);
  }

  private void seat(Member successor, List<Address> voters, List<Address> staying) {
    timesAsked.merge(successor.address(), 1, Integer::sum);
    List<Address> wanted = new ArrayList<>(staying);
    wanted.add(successor.address());
    change = office.consensus.changeVoters(voters, wanted);
  }

  /** A voter that was drained as it moved keeps its vote, like any other that has no successor. */
  private List<Member> successors(List<Member> members, List<Address> voters, boolean isVacant) {
    List<Member> fit = candidates(members, voters);
    return fit.isEmpty() && isVacant
        ? members.stream()
            .filter(it -> !voters.contains(it.address()) && pulses.isUp(it.id()))
            .toList()
        : fit;
  }

  private List<Member> candidates(List<Member> members, List<Address> voters) {
    return members.stream()
        .filter(it -> !it.draining() && !voters.contains(it.address()))
        .filter(it -> pulses.isUp(it.id()))
        .toList();
  }

  /** A node for each seat that is empty, though one runs that should take it. */
  List<Address> unseated() {
    List<Address> voters = office.consensus.voters();
    return candidates(office.catalog.topology().members(), voters).stream()
        .map(Member::address)
        .limit(Math.max(0, wantedCount - voters.size()))
        .toList();
  }

  /** A node of the rack with the fewest votes, so that no rack's loss stops the catalog. */
  static Optional<Member> choose(
      List<Member> voters, List<Member> candidates, ToIntFunction<Member> timesAsked) {
    Comparator<Member> byVotesInRack =
        Comparator.comparingLong(candidate -> Racks.votesIn(candidate.rack(), voters));
    return candidates.stream()
        .min(
            Comparator.comparingInt((Member it) -> timesAsked.applyAsInt(it) / TRIES_FOR_A_RACK)
                .thenComparing(byVotesInRack)
                .thenComparingInt(timesAsked)
                .thenComparingInt(Member::id));
  }
}
