package dev.permacode.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.AlteredRule;
import dev.permacode.core.protocol.Head;
import dev.permacode.records.Closure;
import dev.permacode.records.Hold;
import dev.permacode.records.StoredAlteredRule;
import dev.permacode.records.StoredHead;
import dev.permacode.records.UnfinishedRestore;
import dev.permacode.server.catalog.DictionaryState.Held;
import dev.permacode.server.catalog.DictionaryState.Open;
import dev.permacode.server.catalog.DictionaryState.Restored;
import dev.permacode.server.catalog.DictionaryState.Restoring;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DictionaryStateTest {
  private static final Hold HOLD = new Hold(1, "It was restored.");
  private static final Closure LOSS = new Closure(1, "A node has a later version.", 9);
  private static final StoredAlteredRule RULE = StoredAlteredRule.of(new AlteredRule(1, 0, "", 0));
  private static final DictionaryState RESTORING = new Restoring(HOLD, RULE, new Head(3, 7, 11, 1));

  static Stream<DictionaryState> soundStates() {
    return Stream.of(
        new Open(),
        new Held(HOLD),
        RESTORING,
        new Restored(HOLD, RULE),
        new DictionaryState.CatchingUp(HOLD, RULE, new Head(1, 1, 1), new Head(2, 2, 2)));
  }

  @ParameterizedTest
  @MethodSource("soundStates")
  void liftingAStopGivesBackTheStateThatItCovered(DictionaryState state) {
    assertThat(state.stop(LOSS).stop(LOSS.withLostErasure(5)).liftStop()).isEqualTo(state);
  }

  @ParameterizedTest
  @MethodSource("soundStates")
  void noOtherTransitionLiftsAStop(DictionaryState state) {
    DictionaryState stopped = state.stop(LOSS);
    assertThat(stopped.withHold(HOLD)).isEqualTo(state.withHold(HOLD).stop(LOSS));
    assertThat(stopped.endHold()).isEqualTo(state.endHold().stop(LOSS));
    assertThat(stopped.finishRestore()).isEqualTo(state.finishRestore().stop(LOSS));
    assertThat(stopped.withRestoredRule(RULE)).isEqualTo(state.withRestoredRule(RULE).stop(LOSS));
  }

  @ParameterizedTest
  @MethodSource("soundStates")
  void aStateIsRebuiltFromTheParts(DictionaryState state) {
    for (DictionaryState it : new DictionaryState[] {state, state.stop(LOSS)}) {
      Optional<UnfinishedRestore> restore =
          it.restoreTarget()
              .map(
                  target ->
                      new UnfinishedRestore(
                          1, StoredHead.of(target), it.lastWhole().map(StoredHead::of)));
      assertThat(DictionaryState.of(it.closure(), it.hold(), it.restoredRule(), restore))
          .isEqualTo(it);
    }
  }

  @Test
  void aRestoreOpensOnlyOnceItIsWhole() {
    assertThat(RESTORING.endHold()).isEqualTo(RESTORING);
    assertThat(RESTORING.finishRestore().endHold()).isEqualTo(new Open());
  }
}
