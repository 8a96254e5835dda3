package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import dev.permacode.testkit.KnownIssue;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A node remembers a change that the catalog has lost, and is away while the operator resumes. */
class AbsentFromAResumeTest extends OperatedCluster {
  private static final String RESUMED_BEFORE = "a";

  AbsentFromAResumeTest() {
    super(new Scene(1, 4, 3, 4, 1 << 30, true));
  }

  private State stateOnItsReturn(Runnable beforeTheResume) {
    create(RESUMED_BEFORE);
    load(IDS, "apple");
    call(it -> it.resume(RESUMED_BEFORE, 5));
    scene.world.runFor(A_WHILE);
    List<Drive.Image> old = scene.copyDisks();
    create("lost");
    scene.world.runFor(A_WHILE);
    restoreCatalogs(old);
    assertThat(stateOf(IDS)).isEqualTo(State.STOPPED);

    Host away = scene.host(3);
    away.losePower();
    beforeTheResume.run();
    call(it -> it.resume(IDS, 5));
    assertThat(load(IDS, "banana")).isEqualTo(6);
    scene.world.runFor(A_WHILE);
    // A new leader has heard from no other node of the lost change.
    cluster.leader().orElseThrow().handOverLead();
    scene.world.runFor(A_WHILE);
    away.startIfDown();
    scene.world.runFor(A_WHILE);
    return stateOf(IDS);
  }

  @Test
  void itsReturnStopsNothing() {
    assertThat(stateOnItsReturn(() -> {})).isEqualTo(State.OPEN);
  }

  @Test
  void norIfADictionaryThatBothHistoriesResumedHasBeenDropped() throws Exception {
    State state = stateOnItsReturn(() -> run(it -> it.drop(RESUMED_BEFORE)));

    KnownIssue.expectFailure(
        "dropped-dictionarys-resume-stops-loads-again",
        () -> assertThat(state).isEqualTo(State.OPEN));
  }
}
