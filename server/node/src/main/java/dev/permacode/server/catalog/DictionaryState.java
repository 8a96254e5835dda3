package dev.permacode.server.catalog;

import dev.permacode.core.protocol.Head;
import dev.permacode.records.Closure;
import dev.permacode.records.Hold;
import dev.permacode.records.StoredAlteredRule;
import dev.permacode.records.StoredHead;
import dev.permacode.records.UnfinishedRestore;
import java.util.Optional;

/**
 * Whether a dictionary takes loads, and if not, what it waits for. Every transition is here.
 *
 * <pre>
 * create                    Open
 * restore begins            Restoring
 * catchUp                   Restored → CatchingUp; the unfinished two take the new target
 * finishRestore             Restoring or CatchingUp → Restored
 * hold, or an import        Open → Held; the others take the new hold
 * endHold, by a resume      Held or Restored → Open
 * stop, after a loss        any → Stopped, which remembers the state that it covers
 * liftStop, by a resume     Stopped → that state
 * </pre>
 *
 * <p>The other transitions also apply to the state that a stop covers.
 */
public sealed interface DictionaryState {
  /** A state in which nothing is known to be lost. */
  sealed interface Sound extends DictionaryState {}

  /** It takes loads. */
  record Open() implements Sound {}

  /** It serves reads, and takes only the import that the hold plans. */
  record Held(Hold held) implements Sound {}

  /** It is being filled from a backup up to the target, and serves nothing. */
  record Restoring(Hold held, StoredAlteredRule backupRule, Head target) implements Sound {}

  /** It is a whole copy of a backup, and is held because its original may still give out codes. */
  record Restored(Hold held, StoredAlteredRule backupRule) implements Sound {}

  /** It is being filled up to a later target, and meanwhile serves what it had whole. */
  record CatchingUp(Hold held, StoredAlteredRule backupRule, Head whole, Head target)
      implements Sound {}

  /** It may have lost versions, so it takes no loads and can't say which version is the latest. */
  record Stopped(Closure why, Sound covered) implements DictionaryState {}

  /** The parts come from a snapshot, which stores each in a list of its own. */
  static DictionaryState of(
      Optional<Closure> closure,
      Optional<Hold> hold,
      Optional<StoredAlteredRule> backupRule,
      Optional<UnfinishedRestore> restore) {
    Sound sound;
    if (restore.isPresent()) {
      sound =
          unfinished(
              hold.orElseThrow(),
              backupRule.orElseThrow(),
              restore.get().lastWhole().map(StoredHead::toHead),
              restore.get().target().toHead());
    } else if (backupRule.isPresent()) {
      sound = new Restored(hold.orElseThrow(), backupRule.get());
    } else {
      sound = hold.<Sound>map(Held::new).orElseGet(Open::new);
    }
    return closure.isPresent() ? new Stopped(closure.get(), sound) : sound;
  }

  private static Sound unfinished(
      Hold hold, StoredAlteredRule rule, Optional<Head> whole, Head target) {
    return whole.isPresent()
        ? new CatchingUp(hold, rule, whole.get(), target)
        : new Restoring(hold, rule, target);
  }

  default boolean isStopped() {
    return this instanceof Stopped;
  }

  /** Whether it has a hold, even under a stop. */
  default boolean isHeld() {
    return hold().isPresent();
  }

  /** Whether it waits for strings from a backup, for the first time or to catch up. */
  default boolean isRestoring() {
    return restoreTarget().isPresent();
  }

  default boolean hasNeverBeenWhole() {
    return sound() instanceof Restoring;
  }

  /** While it catches up, the newest version that readers get. */
  default Optional<Head> lastWhole() {
    return sound() instanceof CatchingUp it ? Optional.of(it.whole()) : Optional.empty();
  }

  /** Whether it comes from a backup and has not been resumed, so that it gives out no new codes. */
  default boolean isUnresumedRestore() {
    return restoredRule().isPresent();
  }

  default Optional<Closure> closure() {
    return this instanceof Stopped stopped ? Optional.of(stopped.why()) : Optional.empty();
  }

  default Optional<Hold> hold() {
    return switch (sound()) {
      case Open _ -> Optional.empty();
      case Held it -> Optional.of(it.held());
      case Restoring it -> Optional.of(it.held());
      case Restored it -> Optional.of(it.held());
      case CatchingUp it -> Optional.of(it.held());
    };
  }

  /** The rule that an unresumed restore had in its backup. */
  default Optional<StoredAlteredRule> restoredRule() {
    return switch (sound()) {
      case Open _, Held _ -> Optional.empty();
      case Restoring it -> Optional.of(it.backupRule());
      case Restored it -> Optional.of(it.backupRule());
      case CatchingUp it -> Optional.of(it.backupRule());
    };
  }

  default Optional<Head> restoreTarget() {
    return switch (sound()) {
      case Open _, Held _, Restored _ -> Optional.empty();
      case Restoring it -> Optional.of(it.target());
      case CatchingUp it -> Optional.of(it.target());
    };
  }

  /** For an unresumed restore that has this head. */
  default DictionaryState catchUp(Hold hold, StoredAlteredRule rule, Head head, Head target) {
    return becoming(
        unfinished(hold, rule, isRestoring() ? lastWhole() : Optional.of(head), target));
  }

  default DictionaryState finishRestore() {
    return isRestoring()
        ? becoming(new Restored(hold().orElseThrow(), restoredRule().orElseThrow()))
        : this;
  }

  default DictionaryState withHold(Hold hold) {
    return becoming(
        switch (sound()) {
          case Open _, Held _ -> new Held(hold);
          case Restoring it -> new Restoring(hold, it.backupRule(), it.target());
          case Restored it -> new Restored(hold, it.backupRule());
          case CatchingUp it -> new CatchingUp(hold, it.backupRule(), it.whole(), it.target());
        });
  }

  /** A restore that is not whole keeps its hold. */
  default DictionaryState endHold() {
    return isRestoring() ? this : becoming(new Open());
  }

  /** For an unresumed restore whose operator has chosen this rule over those of its relatives. */
  default DictionaryState withRestoredRule(StoredAlteredRule rule) {
    return sound() instanceof Restored it ? becoming(new Restored(it.held(), rule)) : this;
  }

  /** The closure replaces any that it had. */
  default DictionaryState stop(Closure closure) {
    return new Stopped(closure, sound());
  }

  default DictionaryState liftStop() {
    return sound();
  }

  private Sound sound() {
    return switch (this) {
      case Stopped it -> it.covered();
      case Sound it -> it;
    };
  }

  private DictionaryState becoming(Sound next) {
    return this instanceof Stopped it ? new Stopped(it.why(), next) : next;
  }
}
