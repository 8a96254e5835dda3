package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.protocol.DictionaryInfo.State;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.world.Drive;
import dev.permacode.testkit.KnownIssue;
import java.time.Duration;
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

  @Test
  void norIfItRemembersOnlyAResumeThatWasNeverConfirmed() throws Exception {
    load(IDS, "apple");
    scene.world.runFor(A_WHILE);
    List<Drive.Image> old = scene.copyDisks();
    // The witness fails once the resume is being logged, and so after its checks.
    boolean[] isResuming = {true};
    Host leader = cluster.leader().orElseThrow();
    leader
        .drive()
        .beforeOperation(
            (operation, name) -> {
              if (isResuming[0] && operation.equals("sync") && name.startsWith(Host.CATALOG)) {
                cluster.witness.detainSwaps();
              }
            });
    Scene.Client operator = scene.new Client();
    var unconfirmed = operator.start(it -> it.resume(IDS, 5));
    scene.world.runFor(Duration.ofSeconds(3));
    assertThat(unconfirmed).isNotDone();
    operator.kill();
    isResuming[0] = false;
    Host away = scene.host(3);
    away.losePower();
    List.of(0, 1, 2).forEach(voter -> scene.host(voter).stopWith(old.get(voter)));
    cluster.witness.endDetention();
    List.of(0, 1, 2).forEach(voter -> scene.host(voter).startIfDown());
    scene.world.runFor(A_WHILE);
    call(it -> it.resume(IDS, 5));
    assertThat(load(IDS, "banana")).isEqualTo(6);

    away.startIfDown();
    scene.world.runFor(A_WHILE);

    State state = stateOf(IDS);
    KnownIssue.expectFailure(
        "unconfirmed-resume-stops-loads-again", () -> assertThat(state).isEqualTo(State.OPEN));
  }
}
