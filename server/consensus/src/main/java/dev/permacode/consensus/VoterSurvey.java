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

/** One round of asking nodes how far their logs are, and who the voters are by the answers. */
final class VoterSurvey {
  private final Reply.Status own;
  private final Map<Address, Reply.Status> answers;
  private final Map<Address, String> failures;
  private final Absences absences;
  private final long cluster;
  private final List<Reply.Status> kin;
  private final List<Reply.Status> estranged;
  private final Optional<Reply.Status> best;

  /** Everyone who is a voter, or might be, by any answer. */
  private final Map<Long, Peer> voters = new LinkedHashMap<>();

  /** Those of their addresses that hold in this cluster. */
  private final Set<Address> listed = new LinkedHashSet<>();

  private final Map<Long, Reply.Status> found = new LinkedHashMap<>();

  /** {@code answers} are by the address that was asked, and include the node's own. */
  VoterSurvey(
      Reply.Status own,
      Map<Address, Reply.Status> answers,
      Map<Address, String> failures,
      List<Address> gone,
      Gate.Witnessed witnessed) {
    this.own = own;
    this.answers = new LinkedHashMap<>(answers);
    this.failures = new LinkedHashMap<>(failures);
    this.cluster =
        own.cluster() != 0
            ? own.cluster()
            : bestOf(answers.values().stream().filter(own::trusts).toList())
                .map(Reply.Status::cluster)
                .orElse(0L);
    List<Reply.Status> ofCluster =
        answers.values().stream().filter(it -> it.cluster() == cluster).toList();
    this.estranged = estrangedOf(ofCluster);
    this.kin = ofCluster.stream().filter(it -> !estranged.contains(it)).toList();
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
    this.absences = new Absences(this, gone, witnessed);
  }

  /** A log of another history has no say while it is shut, and this one is running. */
  private List<Reply.Status> estrangedOf(List<Reply.Status> all) {
    List<Reply.Status> running =
        own.stage() == Gate.Stage.PASSED && own.hasLog()
            ? List.of(own)
            : all.stream().filter(it -> it.leads() && !it.hasForkedFrom(own)).toList();
    return all.stream()
        .filter(it -> it.stage() == Gate.Stage.SHUT && running.stream().anyMatch(it::hasForkedFrom))
        .toList();
  }

  private static Optional<Reply.Status> bestOf(Collection<Reply.Status> statuses) {
    return statuses.stream()
        .filter(Reply.Status::hasLog)
        .max(Comparator.comparing(Reply.Status::last).thenComparingLong(Reply.Status::id));
  }

  /** The last roster that anyone knows to be committed, and all that may yet follow it. */
  List<Roster> openRosters() {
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

  Absences absences() {
    return absences;
  }

  /** The answers from this cluster. */
  List<Reply.Status> kin() {
    return kin;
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

  /** A clause that says why the voter that belongs at the address has not answered from there. */
  String failureAt(Address address) {
    if (answerAt(address).filter(estranged::contains).isPresent()) {
      return "the log at " + address + " is from another history";
    }
    return voters.values().stream()
        .filter(voter -> voter.address().equals(address))
        .flatMap(voter -> find(voter.id()).stream())
        .filter(log -> !log.address().equals(address))
        .map(
            log ->
                "the log of %s has moved, or been copied, to %s".formatted(address, log.address()))
        .findFirst()
        .orElse(failures.getOrDefault(address, "the log that was at " + address + " is not there"));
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

  /** Every committed entry is on a majority, so then it is on one of those that answered. */
  boolean provesHistory() {
    return roster().isQuorum(found::containsKey);
  }

  /** Whether a commit may have been on those logs alone that are missing, or are copies. */
  boolean restsOnCopies() {
    return roster().isQuorum(id -> find(id).filter(log -> !log.copied()).isEmpty());
  }

  /** Those of the logs that have a committed entry which the best one lacks. */
  List<Reply.Status> forkedOf(Collection<Reply.Status> logs) {
    return logs.stream().filter(it -> best.filter(top -> top.lacksPartOf(it)).isPresent()).toList();
  }

  /** The other voters that don't count this run as the voter's latest. */
  List<Reply.Status> unawareOfThisRun() {
    return found().stream()
        .filter(it -> it.id() != own.id() && it.askersPlace().holder() != own.boot())
        .toList();
  }

  /** Whether a clone has come to the gate of every other voter, and taken this run's place. */
  boolean showsLaterRun() {
    long others =
        unawareOfThisRun().stream()
            .filter(VoterSurvey::namesARun)
            .filter(it -> it.askersPlace().holder() != VoterBoots.DISPUTED)
            .count();
    return own.stage() != Gate.Stage.SHUT
        && voters.containsKey(own.id())
        && others > 0
        && others == voters.size() - 1;
  }

  /**
   * Whether the runs that have answered are those that the others count. Otherwise two that live on
   * unheard could count each other. Of three voters, two would be most, which nothing can tell.
   */
  boolean agreesOnRuns() {
    List<Reply.Status> others = found().stream().filter(it -> it.id() != own.id()).toList();
    return own.stage() != Gate.Stage.SHUT
        || voters.size() <= 3
        || others.stream()
            .allMatch(run -> others.stream().allMatch(it -> it.id() == run.id() || it.counts(run)));
  }

  /**
   * Whether some voter counts another run of this one. That may be long dead. A voter that takes
   * part need not mind what another history counts.
   */
  boolean showsAnotherRun() {
    return unawareOfThisRun().stream()
        .filter(it -> own.stage() == Gate.Stage.SHUT || !it.hasForkedFrom(own))
        .anyMatch(VoterSurvey::namesARun);
  }

  private static boolean namesARun(Reply.Status answer) {
    return answer.askersPlace().holder() != 0;
  }

  /** The logs of this cluster that have forked from this one, even those that have no say. */
  Stream<Reply.Status> forkedFromOwn() {
    return answers().stream().filter(it -> it.cluster() == cluster && it.hasForkedFrom(own));
  }

  /**
   * Whether this log has only passed for part of a copied cluster: it has yet to take part in that,
   * and the cluster that wrote it runs at one of its seeds.
   */
  boolean showsOwnOriginal() {
    long original = own.roster().cluster();
    return own.hasLog()
        && own.stage() == Gate.Stage.SHUT
        && original != cluster
        && own.seeds().stream()
            .flatMap(seed -> answerAt(seed).stream())
            .anyMatch(
                it -> it.cluster() == original && it.hasLog() && it.stage() == Gate.Stage.PASSED);
  }

  /**
   * Whether most of this log's voters have gone to that cluster, while it has taken no part since
   * its start.
   */
  boolean showsMoveTo(long moved) {
    List<Reply.Status> gone =
        answers().stream().filter(it -> it.cluster() == moved && it.hasLog()).toList();
    return own.hasLog()
        && own.stage() == Gate.Stage.SHUT
        && !provesHistory()
        && areMostOf(own.roster(), gone);
  }

  /**
   * Whether most of this log's own voters, or of theirs, run on logs that have forked from it, and
   * will never call it.
   */
  boolean showsAnotherHistoryInUse() {
    List<Reply.Status> forked =
        kin.stream()
            .filter(it -> it.stage() == Gate.Stage.PASSED && it.hasForkedFrom(own))
            .filter(it -> !it.roster().names(own.id()))
            .toList();
    return areMostOf(own.roster(), forked) || areMostOfTheirOwn(forked);
  }

  /** The voters that run with commits which this log lacks, if they are a majority. */
  List<Reply.Status> majorityOfAnotherHistory() {
    List<Reply.Status> ahead =
        kin.stream()
            .filter(it -> it.stage() == Gate.Stage.PASSED && it.trouble().isEmpty())
            .filter(own::lacksPartOf)
            .toList();
    return areMostOfTheirOwn(ahead) ? ahead : List.of();
  }

  /** A roster of one proves nothing, since that may be one restored machine. */
  private static boolean areMostOfTheirOwn(List<Reply.Status> logs) {
    return logs.stream()
        .map(Reply.Status::roster)
        .anyMatch(roster -> roster.voters().size() > 1 && areMostOf(roster, logs));
  }

  private static boolean areMostOf(Roster roster, List<Reply.Status> logs) {
    return roster.isQuorum(id -> logs.stream().anyMatch(log -> log.id() == id));
  }

  boolean showsLeader() {
    return kin.stream().anyMatch(Reply.Status::leads);
  }

  boolean leavesOut(long id) {
    return best.isPresent() && !voters.containsKey(id);
  }

  boolean wasAnsweredByAll() {
    return failures.isEmpty();
  }

  boolean hasAsked(Address address) {
    return answers.containsKey(address) || failures.containsKey(address);
  }

  Map<Long, Long> boots() {
    return found().stream().collect(Collectors.toMap(Reply.Status::id, Reply.Status::boot));
  }

  /** The best log of those that can stand for election. The others' entries have never counted. */
  Position floor() {
    return bestOf(
            absences.atHome().stream().filter(it -> it.roster().givesVoteTo(it.id())).toList())
        .map(Reply.Status::last)
        .orElse(Position.NONE);
  }

  long highestTerm() {
    return kin.stream().mapToLong(Reply.Status::term).max().orElse(0);
  }
}
