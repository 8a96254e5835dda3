package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The leader's changes of voter. It carries out those that it is asked for, finishes those that an
 * earlier leader began, and by itself follows voters that have moved or lost their logs.
 */
final class Reseating {
  private static final System.Logger LOG = System.getLogger(Reseating.class.getName());
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);
  private static final Duration PUPIL_SILENCE = Duration.ofSeconds(3);
  private static final Duration PUPIL_PATIENCE = Duration.ofMinutes(10);

  private final Leadership leadership;
  private final Voter voter;
  private final Log log;
  private final Surveyor surveyor;
  private final Permits turn;
  private final Deadline seedsCalled;

  Reseating(Leadership leadership, Surveyor surveyor) {
    this.leadership = leadership;
    this.voter = leadership.voter;
    this.log = voter.log;
    this.surveyor = surveyor;
    this.seedsCalled = new Deadline(voter.scheduler, Duration.ofSeconds(3));
    this.turn = new Permits(voter.scheduler, 1);
  }

  void run() {
    voter.await(() -> leadership.isReady() || !leadership.isHeld(), Scheduler.FOREVER);
    while (leadership.isHeld()) {
      try {
        turn.run(this::mend);
      } catch (PermacodeException nextTime) {
        LOG.log(Level.DEBUG, nextTime.getMessage());
      }
      voter.await(() -> !leadership.isHeld(), LOOK_EVERY);
    }
  }

  private void mend() {
    finish();
    Roster roster = voter.read(log::roster);
    if (leadership.followers().stream().anyMatch(Follower::isAbsent)
        || !leadership.post.locate(roster).equals(roster.voters())) {
      Survey survey = surveyor.take(List.of());
      change(roster, roster.voters(), seated -> keepOrRefill(seated, survey));
    }
    if (seedsCalled.passed()) {
      // A seed that has no vote can then tell new nodes and clients where the voters are.
      List<Address> seeds = new ArrayList<>(voter.setup.seeds());
      roster.voters().forEach(seated -> seeds.remove(seated.address()));
      seeds.forEach(leadership.post::greet);
      seedsCalled.restart();
    }
  }

  private Peer keepOrRefill(Peer seated, Survey survey) {
    Optional<Reply.Status> heir = survey.answerAt(seated.address());
    if (survey.isLost(seated) && heir.isPresent()) {
      try {
        return recruit(heir.get());
      } catch (PermacodeException notNow) {
        LOG.log(Level.DEBUG, notNow.getMessage());
      }
    }
    // One that is still at its gate may turn out to be a copy.
    return survey
        .find(seated.id())
        .filter(found -> found.stage() != Gate.Stage.SHUT)
        .map(Reply.Status::peer)
        .orElse(seated);
  }

  /** Blocks until these nodes are the voters. {@code asked} is the roster that the caller saw. */
  void changeTo(Roster asked, List<Address> wanted) {
    turn.run(
        () -> {
          if (!leadership.isReady()
              || asked.isChanging()
              || !asked.equals(voter.read(log::roster))) {
            throw PermacodeException.unavailable("The catalog's voters are changing. Try again.");
          }
          // Also before the copy, which each attempt would make and set aside again.
          requireWitnesses(asked, seated -> wanted.contains(seated.address()));
          Survey survey = surveyor.take(wanted);
          change(asked, wanted, address -> peerAt(address, asked, survey));
        });
  }

  private Peer peerAt(Address address, Roster roster, Survey survey) {
    Optional<Reply.Status> there = survey.answerAt(address);
    if (there.isPresent()) {
      return roster.names(there.get().id()) ? there.get().peer() : recruit(there.get());
    }
    return leadership.post.locate(roster).stream()
        .filter(seated -> seated.address().equals(address))
        .findFirst()
        .orElseThrow(() -> refusal(survey.failureAt(address)));
  }

  private static PermacodeException refusal(String because) {
    return PermacodeException.unavailable(
        "The catalog's voters were not changed, because " + because + ".");
  }

  private <T> void change(Roster roster, List<T> seats, Function<T, Peer> holder) {
    try {
      Map<Long, Peer> wanted = new LinkedHashMap<>();
      seats.stream().map(holder).forEach(peer -> wanted.put(peer.id(), peer));
      Roster after = Roster.of(roster.cluster(), List.copyOf(wanted.values()));
      if (after.equals(roster)) {
        return;
      }
      if (!after.isQuorum(this::isPresent)) {
        throw refusal("most of the new voters are down");
      }
      requireWitnesses(roster, seated -> after.names(seated.id()));
      leadership.append(roster.changingTo(after.voters()));
    } finally {
      leadership.dismissPupils();
    }
    finish();
  }

  /**
   * The folder of a voter that has left may be emptied. So the voters that stay must be able to
   * tell an old disk's {@link Gate} of the newcomer by themselves.
   */
  private void requireWitnesses(Roster roster, Predicate<Peer> stays) {
    List<Peer> staying = leadership.post.locate(roster).stream().filter(stays).toList();
    List<Address> absent =
        staying.stream().filter(it -> !isPresent(it.id())).map(Peer::address).toList();
    if (!absent.isEmpty()
        && !roster.isQuorum(
            id -> isPresent(id) && staying.stream().anyMatch(it -> it.id() == id))) {
      throw refusal("the voters " + absent + " are down. Start or drain those first");
    }
  }

  private boolean isPresent(long id) {
    return id == voter.id()
        || leadership.followers().stream().anyMatch(it -> it.id == id && !it.isAbsent());
  }

  /**
   * Returns once the node has nearly the whole log. Until it is in a roster, nothing rests on it.
   */
  private Peer recruit(Reply.Status node) {
    List<Address> ours = new ArrayList<>(voter.setup.seeds());
    voter.read(log::roster).everyone().forEach(peer -> ours.add(peer.address()));
    if (node.cluster() != voter.cluster() && Collections.disjoint(node.seeds(), ours)) {
      throw refusal(node.address() + " was started with other seeds");
    }
    Peer peer;
    try {
      peer = surveyor.enlist(node, voter.cluster()).peer();
    } catch (PermacodeException e) {
      throw refusal(e.getMessage());
    }
    Follower pupil = leadership.teach(peer);
    long goal = voter.read(log::commit);
    Deadline patience = new Deadline(voter.scheduler, PUPIL_PATIENCE);
    while (!voter.await(() -> pupil.matched() >= goal, LOOK_EVERY)) {
      if (!leadership.isHeld()
          || patience.passed()
          || pupil.silence().compareTo(PUPIL_SILENCE) > 0) {
        throw refusal(peer.address() + " did not catch up");
      }
    }
    return peer;
  }

  /** Takes the remaining steps of a change, each once the one before is committed. */
  private void finish() {
    while (true) {
      voter.await(() -> log.openRosters().size() == 1 || !leadership.isHeld(), Scheduler.FOREVER);
      Roster roster = voter.read(log::roster);
      if (!leadership.isHeld()) {
        throw Leadership.notLeading();
      } else if (!roster.isChanging()) {
        return;
      } else if (roster.joint() && !roster.keeps(voter.id())) {
        leadership.handOver();
      } else {
        if (roster.joint()) {
          List<Address> addresses = roster.successors().stream().map(Peer::address).toList();
          LOG.log(Level.INFO, "The catalog's voters are now " + addresses + ".");
        }
        leadership.append(roster.nextStep());
      }
    }
  }
}
