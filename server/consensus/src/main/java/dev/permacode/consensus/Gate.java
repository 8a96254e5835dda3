package dev.permacode.consensus;

import dev.permacode.core.wire.Tag;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Holds a voter back after a start, when its disk may have gone back in time without its knowing.
 *
 * <p>Every vote or acknowledgement that it has forgotten went to another voter, whose term and log
 * still show it. So it hears from them all, and then acts as though it had voted in their highest
 * term and held their best log. If some are silent, a fence in the witness stands in for them: see
 * {@link Fencing}.
 */
final class Gate {
  /** How far a voter has come. */
  enum Stage {
    /** It takes no part in Raft. */
    @Tag(0)
    SHUT,
    /** It takes part, and its log is still behind the best that it has heard of. */
    @Tag(1)
    OPEN,
    @Tag(2)
    PASSED
  }

  /**
   * What this run has learnt from the witness.
   *
   * @param mark by its last look
   * @param isMissing whether that look found no record, or only an old copy
   * @param fence one is enough for a run, since it is later than all that the run may have
   *     forgotten
   */
  record Witnessed(Optional<Register.Mark> mark, boolean isMissing, Optional<Register.Mark> fence) {
    static final Witnessed NOTHING = new Witnessed(Optional.empty(), false, Optional.empty());

    boolean isFenced() {
      return fence.isPresent();
    }
  }

  private Stage stage;
  private Witnessed witnessed = Witnessed.NOTHING;
  private Position floor = Position.NONE;
  private @Nullable Map<Long, Long> earlierBoots;

  /** The runs whose answers set the floor. */
  private Map<Long, Long> bootsOfFloor = Map.of();

  /** An id that was made since the start has no past to forget. */
  Gate(boolean hasPast) {
    stage = hasPast ? Stage.SHUT : Stage.PASSED;
  }

  Stage stage() {
    return stage;
  }

  /**
   * Takes a round of answers from every voter, and returns whether that has set the floor. The
   * first such round opens the gate. Later ones move the floor, since the log that set it may be
   * lost before it is copied. But the same runs never raise it: this voter can have forgotten
   * nothing that they have appended since, and a voter with a full disk may be alone in having it.
   */
  boolean heardFromAll(Map<Long, Long> boots, Position best) {
    // A single round is not a picture of any one moment: an entry could move from a voter that was
    // not yet asked to one that was, and the first then roll back.
    boolean steady = boots.equals(earlierBoots);
    earlierBoots = boots;
    if (!steady || stage == Stage.PASSED) {
      return false;
    }

    if (stage == Stage.SHUT || !boots.equals(bootsOfFloor) || floor.reaches(best)) {
      floor = best;
      bootsOfFloor = boots;
    }
    stage = Stage.OPEN;
    return true;
  }

  /** Whether it has opened, or has a fence to open by. */
  boolean hasAClaim() {
    return stage != Stage.SHUT || witnessed.isFenced();
  }

  /** Whether it will admit no candidate that is behind the entry. */
  boolean guards(Position entry) {
    return floor.reaches(entry)
        || (stage == Stage.SHUT
            && witnessed.fence.filter(it -> it.at().reaches(entry)).isPresent());
  }

  Witnessed witnessed() {
    return witnessed;
  }

  void noteRecord(Optional<Register.Mark> mark, boolean isOwnFence) {
    witnessed = new Witnessed(mark, mark.isEmpty(), isOwnFence ? mark : witnessed.fence);
  }

  /** A leader moves the record on. */
  void forgetRecord() {
    witnessed = new Witnessed(Optional.empty(), false, witnessed.fence);
  }

  void missedSomeone() {
    earlierBoots = null;
  }

  void reached(Position last) {
    if (stage == Stage.OPEN && last.reaches(floor)) {
      stage = Stage.PASSED;
    }
  }

  /** For this voter's own candidacy as for any other. */
  boolean admitsCandidate(Position last) {
    return stage != Stage.SHUT && last.reaches(floor);
  }

  /** Whether a state machine that has applied this entry is no older than the voter ever was. */
  boolean isCurrent(Position applied) {
    return stage == Stage.PASSED && applied.reaches(floor);
  }
}
