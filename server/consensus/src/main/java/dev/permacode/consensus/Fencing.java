package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.records.Fence;
import dev.permacode.records.StoredAddress;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * What a voter with no leader does on the witness's word.
 *
 * <p>One that has restarted, and can't hear every other, <em>fences</em>: it raises the term of the
 * cluster's record beyond every earlier leader's reach. An acknowledgement that it has forgotten
 * was for a write that has either landed, and so is in the position, or never can. It then votes
 * only for a log that holds the position. A log whose tail a fence has left behind is cut back. The
 * {@link Fence} names the runs that may go on, so that no voter counts twice.
 * verification/model/fence.pml checks these rules.
 */
final class Fencing {
  private static final System.Logger LOG = System.getLogger(Fencing.class.getName());
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

  private final Voter voter;
  private final Post post;
  private final Register register;

  /** A voter that is only a moment behind the rest costs no election. */
  private final Deadline grace;

  /** Nor do voters that have all answered, and are still making themselves known. */
  private final Deadline toAgree;

  private final Looks own;

  /** For when this voter can't reach the witness or has yet to mount it, and another can. */
  private final Looks throughAnother;

  private int askedOthers;
  private volatile boolean anotherHasTheRecord;

  /**
   * Looks at the witness by one way, one at a time. A look may hang for as long as the way does.
   */
  private final class Looks {
    private CompletableFuture<Boolean> last = CompletableFuture.completedFuture(true);
    private Deadline due = new Deadline(voter.scheduler, Duration.ZERO);

    void start(BooleanSupplier look) {
      if (last.isDone() && due.passed()) {
        last = voter.scheduler.fork(look::getAsBoolean);
        due = new Deadline(voter.scheduler, BETWEEN_LOOKS);
      }
    }

    boolean fail() {
      return last.isDone() ? !voter.scheduler.join(last) : due.passed();
    }
  }

  Fencing(Voter voter, Post post, Register register) {
    this.voter = voter;
    this.post = post;
    this.register = register;
    this.grace = new Deadline(voter.scheduler, Duration.ofSeconds(1));
    this.toAgree = new Deadline(voter.scheduler, Duration.ofSeconds(2));
    this.own = new Looks();
    this.throughAnother = new Looks();
  }

  /** Far enough that no leader which the asker has not heard of can be in it. */
  static long termAfter(long highestKnown) {
    return (Register.fencesBefore(highestKnown + Register.LEAP / 2) + 1) * Register.LEAP;
  }

  /** It never waits for the witness, so a gate can open without that. */
  void act(VoterSurvey survey) {
    Gate gate = voter.gate();
    if (survey.best().isEmpty()
        || voter.leader().isPresent()
        || survey.own().boot() != voter.boot()) {
      return;
    }
    Gate.Witnessed witnessed = voter.read(gate::witnessed);
    boolean isDue = survey.own().stage() != Gate.Stage.PASSED && survey.absences().needsFence();
    if (!isDue || !survey.absences().silent().isEmpty()) {
      toAgree.restart();
    } else if (!toAgree.passed()) {
      isDue = false;
    }
    if (isDue && witnessed.isFenced()) {
      spread(survey, witnessed.fence().orElseThrow().term());
    }
    witnessed
        .mark()
        .flatMap(mark -> successor(survey, mark))
        .ifPresent(other -> voter.retreat(survey.own(), other));
    boolean fences = isDue && !witnessed.isFenced() && survey.absences().canGoOn();
    // From here on, a voter that names another run has heard from it since the fence began.
    boolean mayFence = fences && survey.unawareOfThisRun().isEmpty();
    boolean isStuck =
        !survey.absences().canGoOn()
            || survey.forkedFromOwn().findAny().isPresent()
            || (survey.own().stage() != Gate.Stage.PASSED && !survey.absences().silent().isEmpty());
    if (fences ? mayFence && grace.passed() : isStuck) {
      // A voter's emptied node knows no cluster, but may be the only one that reaches the witness.
      List<Reply.Status> others =
          survey.answers().stream()
              .filter(it -> it.cluster() == survey.cluster() || it.cluster() == 0)
              .filter(it -> it.id() != survey.own().id())
              .toList();
      if (own.fail() && !others.isEmpty()) {
        throughAnother.start(
            () -> {
              Peer other = others.get(askedOthers++ % others.size()).peer();
              anotherHasTheRecord = look(registerAt(other), survey, gate, fences);
              return anotherHasTheRecord;
            });
      }
      own.start(() -> look(register, survey, gate, fences));
    }
  }

  /**
   * Any raise that follows this run's read and names the same runs will do, whoever has made it.
   */
  private Register registerAt(Peer other) {
    return (_, change) -> {
      Optional<Register.Mark> found = raise(other, new Request.Raise(0, 0, List.of()));
      Optional<Register.Mark> wanted = found.map(change);
      if (wanted.equals(found)) {
        return found;
      }
      Register.Mark next = wanted.orElseThrow();
      return Optional.of(
          raise(
                  other,
                  new Request.Raise(found.orElseThrow().term(), next.term(), next.fence().runs()))
              .filter(
                  it ->
                      it.fence().number() >= next.fence().number()
                          && it.fence().runs().equals(next.fence().runs()))
              .orElseThrow(
                  () -> PermacodeException.unavailable("The witness's record has changed.")));
    };
  }

  private Optional<Register.Mark> raise(Peer other, Request.Raise request) {
    return post.ask(other, request, Reply.Raised.class, TIMEOUT.multipliedBy(5)).mark();
  }

  /** Returns whether it found the record. An old copy counts as none. */
  private boolean look(Register way, VoterSurvey survey, Gate gate, boolean mayFence) {
    AtomicBoolean fences = new AtomicBoolean();
    try {
      Optional<Register.Mark> mark =
          way.update(
                  survey.cluster(),
                  found -> {
                    fences.set(
                        mayFence
                            && voter.read(
                                () ->
                                    gate.stage() != Gate.Stage.PASSED
                                        && !gate.witnessed().isFenced())
                            && !survey.absences().showsToBeOld(found)
                            && mayHelp(survey, found));
                    return fences.get() ? fenced(found, survey) : found;
                  })
              .filter(found -> !survey.absences().showsToBeOld(found));
      if (mark.isPresent() || !anotherHasTheRecord) {
        voter.noteRecord(gate, mark, fences.get() && mark.isPresent());
      }
      if (fences.get() && mark.isPresent()) {
        LOG.log(
            Level.INFO,
            "This catalog voter has fenced off " + survey.absences().silent() + " in the witness.");
      }
      return mark.isPresent();
    } catch (PermacodeException nextTime) {
      LOG.log(Level.DEBUG, nextTime.getMessage());
      return false;
    }
  }

  /**
   * Any choice of one run for each voter is safe. A wrong one only sends that voter to its gate.
   */
  private Register.Mark fenced(Register.Mark mark, VoterSurvey survey) {
    List<Fence.Run> runs = new ArrayList<>();
    for (Peer seated : survey.voters()) {
      Optional<Reply.Status> found =
          survey.find(seated.id()).filter(_ -> survey.absences().isAtHome(seated));
      Peer peer = found.map(Reply.Status::peer).orElse(seated);
      long boot =
          found
              .map(Reply.Status::boot)
              .orElseGet(
                  () ->
                      voter.read(
                          () -> voter.runs.runOf(seated).map(VoterBoots.Run::boot).orElse(0L)));
      if (boot != 0) {
        runs.add(new Fence.Run(peer.id(), boot, StoredAddress.of(peer.address())));
      }
    }
    return mark.fenced(termAfter(Math.max(mark.term(), survey.highestTerm())), runs);
  }

  /**
   * A leader that has answered may have written more since. The next survey shows that it has it.
   */
  private static boolean mayHelp(VoterSurvey survey, Register.Mark mark) {
    return survey.absences().holdsAtHome(mark.at())
        || survey.absences().atHome().stream()
            .anyMatch(it -> it.leads() && it.term() == mark.at().term());
  }

  /** So that all who answer take this run for the voter's latest: see {@link VoterBoots}. */
  private void spread(VoterSurvey survey, long term) {
    for (Reply.Status node : survey.found()) {
      if (node.term() < term) {
        post.ask(node.peer(), new Request.Fence(node.boot(), term), Reply.Ack.class, TIMEOUT);
      }
    }
  }

  /**
   * A log that holds all that was confirmed, and has gone on after a fence without this one's tail.
   * That tail can never be confirmed. Any other fork comes of restoring most voters, and is left to
   * an operator.
   */
  private static Optional<Reply.Status> successor(VoterSurvey survey, Register.Mark mark) {
    Reply.Status own = survey.own();
    return survey
        .forkedFromOwn()
        .filter(other -> mark.term() > own.last().term() && other.holds(mark.at()))
        .filter(
            other ->
                Register.fencesBefore(other.last().term())
                    > Register.fencesBefore(own.last().term()))
        .filter(other -> other.roster().everyone().contains(own.peer()))
        .findFirst();
  }
}
