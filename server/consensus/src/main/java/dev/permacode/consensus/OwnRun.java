package dev.permacode.consensus;

import dev.permacode.core.env.Address;
import dev.permacode.core.env.Deadline;
import dev.permacode.records.Fence;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Sends this voter back to its {@link Gate} when another run may have taken its place. It can't
 * tell whether that one lives, so it never stops for good: at the gate it is like any restarted
 * voter. {@link VoterBoots} is the other voters' side of this. The {@link Voter}'s monitor guards
 * it.
 */
final class OwnRun {
  private static final System.Logger LOG = System.getLogger(OwnRun.class.getName());

  /** A process that has been replaced exits sooner, and so never takes its place back. */
  private static final Duration IGNORED_TOO_LONG = Duration.ofSeconds(5);

  private final Voter voter;

  /** The callers that count another run of this voter, and until when that is borne. */
  private final Map<Address, Deadline> ignoredBy = new HashMap<>();

  OwnRun(Voter voter) {
    this.voter = voter;
  }

  /** Comes before the letter is answered. */
  void heed(Letter letter) {
    if (letter.cluster() == voter.cluster()) {
      voter.runs.learn(letter.fence());
      bewareOf(letter.request().term());
      if (voter.gate().stage() != Gate.Stage.SHUT
          && isFromAVoter(letter)
          && isLongIgnoredBy(letter)) {
        startOver(letter.from().address() + " counts another process in this one's place");
      }
    }
  }

  /** No gate asks a former voter, so what that counts stays old. This log may lack the leader. */
  private boolean isFromAVoter(Letter letter) {
    return letter.request() instanceof Request.Pulse
        || voter.log.roster().names(letter.from().id());
  }

  /** That run has most likely ended, as when a replaced machine has been started for a moment. */
  private boolean isLongIgnoredBy(Letter letter) {
    Address sender = letter.from().address();
    if (letter.counted().stream()
        .noneMatch(it -> it.peer().equals(voter.peer()) && it.boot() != voter.boot())) {
      ignoredBy.remove(sender);
      return false;
    }
    return ignoredBy
        .computeIfAbsent(sender, _ -> new Deadline(voter.scheduler, IGNORED_TOO_LONG))
        .passed();
  }

  /**
   * A run goes on into the terms after a fence only if that names it, so that no other run of this
   * voter does. It must also stand for all that was confirmed, which another may have acknowledged.
   * A log with no term yet is a new voter's.
   */
  void bewareOf(long term) {
    long leaps = Register.fencesBefore(term);
    if (voter.log.term() == 0 || leaps <= Register.fencesBefore(voter.log.term())) {
      return;
    }
    Fence fence = voter.runs.fence();
    boolean isKnown = fence.number() >= leaps;
    if (!isKnown) {
      voter.runs.clear();
    }
    if (voter.gate().hasAClaim() && !(isKnown && mayGoOnAfter(fence))) {
      startOver("The catalog has gone on without this process");
    }
  }

  private boolean mayGoOnAfter(Fence fence) {
    Position at = new Position(fence.at().term(), fence.at().index());
    return fence.names(voter.id(), voter.boot())
        && (voter.log.last().reaches(at) || voter.gate().guards(at));
  }

  /** Takes in what a survey says of runs, and returns whether the voter has a new gate. */
  boolean hasStartedOverFor(VoterSurvey survey) {
    Gate gate = voter.gate();
    if (survey.cluster() == voter.cluster()) {
      survey.kin().forEach(it -> voter.runs.learn(it.fence()));
    }
    if (gate.stage() == Gate.Stage.SHUT) {
      heedAtGate(survey, gate);
    } else if (voter.leader().isEmpty() && survey.showsAnotherRun()) {
      // A fence that has landed late may name the run before this one.
      voter.observe(voter.runs.fence().number() * Register.LEAP);
      if (voter.gate().witnessed().isFenced()) {
        startOver("A voter that this one has fenced off counts another process in its place");
      }
    }
    return !voter.gate().equals(gate);
  }

  private void heedAtGate(VoterSurvey survey, Gate gate) {
    voter.runs.learnFrom(survey);
    if (voter.runs.fence().number() > survey.own().fence().number()) {
      // Those that have yet to hear of that fence will then forget this run.
      gate.missedSomeone();
    }
    if (survey.showsAnotherRun()) {
      // That run may have heard from everyone since this one's fence, which then holds no more.
      voter.renewGate();
    } else if (gate.witnessed().isFenced() && survey.absences().opensGate()) {
      bewareOf(survey.highestTerm());
    }
  }

  private void startOver(String why) {
    LOG.log(Level.INFO, why + ", so it asks the others again, as after a restart.");
    voter.startOver();
  }

  void noteNewRun() {
    ignoredBy.clear();
  }
}
