package dev.permacode.consensus;

import dev.permacode.core.env.Address;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One round of asking nodes how far their logs are, and what follows from the answers. */
final class Survey {
  /**
   * The operator's word that these voters are gone.
   *
   * @param fence a term that the rest have been asked to enter since, or 0
   */
  record Word(List<Address> gone, long fence) {
    static final Word NONE = new Word(List.of(), 0);
  }

  private final Reply.Status own;
  private final Map<Address, Reply.Status> answers;
  private final Map<Address, String> failures;
  private final Word word;
  private final long cluster;
  private final List<Reply.Status> kin;
  private final Optional<Reply.Status> best;

  /** Everyone who is a voter, or might be, by any answer. */
  private final Map<Long, Peer> voters = new LinkedHashMap<>();

  /** Those of their addresses that hold in this cluster. */
  private final Set<Address> listed = new LinkedHashSet<>();

  private final Map<Long, Reply.Status> found = new LinkedHashMap<>();

  /** {@code answers} are by the address that was asked, and include the node's own. */
  Survey(
      Reply.Status own,
      Map<Address, Reply.Status> answers,
      Map<Address, String> failures,
      Word word) {
    this.own = own;
    this.answers = new LinkedHashMap<>(answers);
    this.failures = new LinkedHashMap<>(failures);
    this.word = word;
    this.cluster =
        own.cluster() != 0
            ? own.cluster()
            : bestOf(answers.values()).map(Reply.Status::cluster).orElse(0L);
    this.kin = answers.values().stream().filter(it -> it.cluster() == cluster).toList();
    this.best = bestOf(kin);
    for (Roster roster : openRosters()) {
      for (Peer peer : roster.everyone()) {
        voters.put(peer.id(), peer);
        if (roster.cluster() == cluster) {
          listed.add(peer.address());
        }
      }
    }
    for (Reply.Status status : kin) {
      Peer voter = voters.get(status.id());
      if (voter != null && (!found.containsKey(status.id()) || voter.equals(status.peer()))) {
        found.put(status.id(), status);
      }
    }
  }

  private static Optional<Reply.Status> bestOf(Collection<Reply.Status> statuses) {
    return statuses.stream()
        .filter(Reply.Status::hasLog)
        .max(Comparator.comparing(Reply.Status::last).thenComparingLong(Reply.Status::id));
  }

  /** The last roster that anyone knows to be committed, and all that may yet follow it. */
  private List<Roster> openRosters() {
    Comparator<Reply.RosterAt> order = Comparator.comparing(Reply.RosterAt::at);
    Position committed =
        kin.stream().map(it -> it.rosters().getFirst()).max(order).orElseThrow().at();
    return kin.stream()
        .flatMap(it -> it.rosters().stream())
        .filter(it -> it.at().reaches(committed))
        .sorted(order)
        .map(Reply.RosterAt::roster)
        .toList();
  }

  Reply.Status own() {
    return own;
  }

  long cluster() {
    return cluster;
  }

  Optional<Reply.Status> best() {
    return best;
  }

  Roster roster() {
    return best.map(Reply.Status::roster).orElse(Roster.NONE);
  }

  Collection<Reply.Status> answers() {
    return answers.values();
  }

  Optional<Reply.Status> answerAt(Address address) {
    return Optional.ofNullable(answers.get(address));
  }

  /** A clause that says why there is no answer from the address. */
  String failureAt(Address address) {
    return failures.getOrDefault(address, "the voter that was at " + address + " is not found");
  }

  Collection<Peer> voters() {
    return voters.values();
  }

  Set<Address> listedAddresses() {
    return listed;
  }

  Collection<Reply.Status> found() {
    return found.values();
  }

  Optional<Reply.Status> find(long id) {
    return Optional.ofNullable(found.get(id));
  }

  /** Where the voters are, as far as that is known. */
  List<Address> addresses() {
    return roster().everyone().stream()
        .flatMap(
            peer ->
                find(peer.id())
                    .map(Reply.Status::address)
                    .or(() -> Optional.of(peer.address()).filter(listed::contains))
                    .stream())
        .distinct()
        .toList();
  }

  /**
   * Whether another node has its address, so that it has stopped and its log is gone. A voter that
   * belongs elsewhere doesn't show that: the two may be changing places.
   */
  boolean isLost(Peer voter) {
    Address address = voter.address();
    return !found.containsKey(voter.id())
        && listed.contains(address)
        && (address.port() == 0 || answerAt(address).filter(it -> !isDisplaced(it)).isPresent());
  }

  private boolean isDisplaced(Reply.Status node) {
    return !voters.getOrDefault(node.id(), node.peer()).equals(node.peer());
  }

  /** The addresses of the voters that may still run, and have not been heard. */
  List<Address> silent() {
    return voters.values().stream()
        .filter(voter -> !found.containsKey(voter.id()) && !isLost(voter))
        .map(Peer::address)
        .distinct()
        .toList();
  }

  /** The silent ones that the operator has not given up. */
  List<Address> awaited() {
    return silent().stream().filter(address -> !word.gone().contains(address)).toList();
  }

  /** Every committed entry is on a majority, so then it is on one of those that answered. */
  boolean provesHistory() {
    return roster().isQuorum(found::containsKey);
  }

  boolean showsLoss() {
    return best.isPresent() && awaited().isEmpty() && !provesHistory();
  }

  boolean showsLeader() {
    return kin.stream().anyMatch(Reply.Status::leads);
  }

  boolean leavesOut(long id) {
    return best.isPresent() && !voters.containsKey(id);
  }

  private Stream<Reply.Status> twins() {
    return kin.stream().filter(it -> it.id() == own.id() && it.boot() != own.boot());
  }

  /**
   * Another node that runs on a copy of this one's folder, and has the better claim to its vote.
   */
  Optional<Address> twin() {
    return twins()
        .filter(it -> voters.containsKey(it.id()))
        .filter(this::givesWayTo)
        .map(Reply.Status::address)
        .findFirst();
  }

  /** Never true both ways. A copy's gate can open while the original's answers are being lost. */
  private boolean givesWayTo(Reply.Status twin) {
    Peer home = voters.get(own.id());
    boolean takesPart = twin.stage() != Gate.Stage.SHUT;
    return switch (own.stage()) {
      case SHUT -> takesPart || !own.peer().equals(home);
      case OPEN -> takesPart && twin.peer().equals(home);
      case PASSED -> false;
    };
  }

  /** Whether no further answer could change anything. Any caller might be a {@link #twin}. */
  boolean isConclusive() {
    return best.isPresent()
        && (own.stage() != Gate.Stage.SHUT
            || kin.stream().flatMap(it -> it.callers().stream()).allMatch(this::hasAsked))
        && found.size() == voters.size()
        && own.peer().equals(voters.getOrDefault(own.id(), own.peer()));
  }

  boolean hasAsked(Address address) {
    return answers.containsKey(address) || failures.containsKey(address);
  }

  /**
   * A voter that is given up may yet run, and count what this one has forgotten. It can't once all
   * the others have entered a term beyond its reach.
   */
  boolean opensGate() {
    boolean fenced = word.fence() > 0 && found().stream().allMatch(it -> it.term() >= word.fence());
    return voters.containsKey(own.id())
        && twins().findAny().isEmpty()
        && provesHistory()
        && awaited().isEmpty()
        && (silent().isEmpty() || fenced);
  }

  Map<Long, Long> boots() {
    return found().stream().collect(Collectors.toMap(Reply.Status::id, Reply.Status::boot));
  }

  /** The best log of those that can stand for election. The others' entries have never counted. */
  Position floor() {
    return bestOf(found().stream().filter(it -> it.roster().givesVoteTo(it.id())).toList())
        .map(Reply.Status::last)
        .orElse(Position.NONE);
  }

  long highestTerm() {
    return kin.stream().mapToLong(Reply.Status::term).max().orElse(0);
  }
}
