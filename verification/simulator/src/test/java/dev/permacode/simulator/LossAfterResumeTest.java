package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.simulator.world.Drive;
import dev.permacode.testkit.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The witness is lost, and every voter goes back to just after a resume. */
class LossAfterResumeTest extends OperatedCluster {
  LossAfterResumeTest() {
    super(new Scene(1, 3, 3, 1, 1 << 30, false));
  }

  @BeforeEach
  void resume() {
    load(IDS, "apple");
    call(it -> it.resume(IDS, 5));
    scene.world.runFor(A_WHILE);
  }

  private State stateAfterLosingALoadOf(String value) {
    List<Drive.Image> old = scene.copyDisks();
    long kept = call(it -> it.dictionary(IDS).latest().version());
    load(IDS, value);
    assertThat(call(it -> it.dictionary(IDS).latest()).version()).isEqualTo(kept + 1);
    scene.world.runFor(A_WHILE);
    restoreCatalogs(old);
    return stateOf(IDS);
  }

  @Test
  void aLostLoadOfANewStringStopsTheDictionary() {
    assertThat(stateAfterLosingALoadOf("banana")).isNotEqualTo(State.OPEN);
  }

  @Test
  void soDoesOneThatAddedNothing() {
    assertThat(stateAfterLosingALoadOf("apple")).isEqualTo(State.STOPPED);

    call(it -> it.resume(IDS, 5));
    restore(scene.copyDisks());

    assertThat(load(IDS, "banana")).isEqualTo(6);
  }

  @Test
  void andOneThatWasANewLeadersFirst() throws Exception {
    restore(scene.copyDisks());
    State state = stateAfterLosingALoadOf("apple");

    KnownIssue.expectFailure(
        "empty-load-after-a-resume-is-not-missed",
        () -> assertThat(state).isNotEqualTo(State.OPEN));
  }
}
