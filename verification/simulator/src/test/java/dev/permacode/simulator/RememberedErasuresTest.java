package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.strings.Codes;
import dev.permacode.simulator.world.Drive;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The witness is lost too, and a node that kept its disk tells of the erasure that the catalog has
 * lost.
 */
class RememberedErasuresTest extends OperatedCluster {
  RememberedErasuresTest() {
    super(new Scene(1, 4, 3, 4, 1 << 30, false));
    load(IDS, "ann");
    load(IDS, "bob");
    scene.world.runFor(A_WHILE);
  }

  private List<Drive.Image> votersDisks() {
    return scene.copyDisks().subList(0, 3);
  }

  /** A node that has the erasure gives a null, and every other refuses. */
  private void assertThatAnnDoesNotDecode() {
    CompletableFuture<Boolean> isHidden =
        scene.new Client()
            .start(it -> it.dictionary(IDS).at(1).decode(new Codes(new long[] {1})).isNull(0));
    assertThat(
            scene
                .finish(isHidden)
                .exceptionally(
                    refusal -> String.valueOf(refusal.getMessage()).contains("--erase-again")))
        .isCompletedWithValue(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itComesBackOnlyOnAnOperatorsWord(boolean nodeRestarts) {
    List<Drive.Image> old = votersDisks();
    erase("ann");
    scene.world.runFor(A_WHILE);
    if (nodeRestarts) {
      scene.host(3).losePower();
    }
    restore(old);

    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 2))).contains("--erase-again");
    assertThatAnnDoesNotDecode();
    call(it -> it.resumeToEraseAgain(IDS, OptionalLong.of(2), false));
    assertThat(load(IDS, "cy")).isEqualTo(3);

    scene.world.runFor(A_WHILE);
    List<Drive.Image> resumed = votersDisks();
    load(IDS, "dee");
    scene.world.runFor(A_WHILE);
    restore(resumed);
    call(it -> it.resume(IDS, 4));
  }

  @Test
  void aDropDoesNotForgetIt() {
    backUp(IDS);
    List<Drive.Image> old = votersDisks();
    erase("ann");
    scene.world.runFor(A_WHILE);
    restore(old);
    call(it -> it.drop(IDS));
    restoreBackupAs(IDS);

    assertThatAnnDoesNotDecode();
    assertThat(failure(Kind.INVALID, it -> it.resume(IDS, 2))).contains("--erase-again");
  }

  @Test
  void oneThatSurvivesNeedsNone() {
    erase("ann");
    scene.world.runFor(A_WHILE);
    List<Drive.Image> old = votersDisks();
    run(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(5)));
    run(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(5000)));
    scene.world.runFor(A_WHILE);
    restore(old);
    run(it -> it.dictionary(IDS).alter(rule -> rule.withMaxNew(5000)));

    call(it -> it.resume(IDS, 2));
  }
}
