package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.simulator.world.Drive;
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
    resume(this);
  }

  private static void resume(OperatedCluster story) {
    story.load(IDS, "apple");
    story.call(it -> it.resume(IDS, 5));
    story.scene.world.runFor(A_WHILE);
  }

  private static State stateAfterLosingALoadOf(OperatedCluster story, String value) {
    List<Drive.Image> old = story.scene.copyDisks();
    long kept = story.call(it -> it.dictionary(IDS).latest().version());
    story.load(IDS, value);
    assertThat(story.call(it -> it.dictionary(IDS).latest()).version()).isEqualTo(kept + 1);
    story.scene.world.runFor(A_WHILE);
    story.restoreCatalogs(old);
    return story.stateOf(IDS);
  }

  @Test
  void aLostLoadOfANewStringStopsTheDictionary() {
    assertThat(stateAfterLosingALoadOf(this, "banana")).isNotEqualTo(State.OPEN);
  }

  @Test
  void soDoesOneThatAddedNothing() {
    assertThat(stateAfterLosingALoadOf(this, "apple")).isEqualTo(State.STOPPED);

    call(it -> it.resume(IDS, 5));
    restore(scene.copyDisks());

    assertThat(load(IDS, "banana")).isEqualTo(6);
  }

  @Test
  void onlyTheWitnessTellsOfOneThatWasANewLeadersFirst() {
    OperatedCluster witnessed = new OperatedCluster(new Scene(1, 3, 3, 1, 1 << 30, true)) {};
    resume(witnessed);
    witnessed.restore(witnessed.scene.copyDisks());

    assertThat(stateAfterLosingALoadOf(witnessed, "apple")).isEqualTo(State.STOPPED);
  }
}
