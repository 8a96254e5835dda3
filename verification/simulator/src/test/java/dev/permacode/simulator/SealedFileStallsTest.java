package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.simulator.cluster.Host;
import dev.permacode.testkit.KnownIssue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs of sealed versions. There is one voter. */
class SealedFileStallsTest extends OperatedCluster {
  private final Host voter = scene.host(0);

  SealedFileStallsTest() {
    super(new Scene(1, 3, 1, 2, 1 << 30));
    create("other");
  }

  private List<String> sealedFiles() {
    return voter.drive().names().stream().filter(name -> name.contains("sealed-")).toList();
  }

  private void sealVersions() {
    IntStream.range(0, 40).forEach(number -> load(IDS, "value-" + number));
    scene.world.runFor(A_WHILE);
    assertThat(sealedFiles()).isNotEmpty();
  }

  @Test
  void verifyReadsNoHistoryOfAnotherDictionary() throws Exception {
    sealVersions();
    AtomicInteger reads = new AtomicInteger();
    voter.drive().beforeOperation((_, name) -> reads.addAndGet(name.contains("sealed-") ? 1 : 0));

    assertThat(call(it -> it.dictionary("other").verify(0)).problems()).isEmpty();

    KnownIssue.expectFailure(
        "verify-fails-once-the-history-is-long", () -> assertThat(reads).hasValue(0));
  }

  private CompletableFuture<Long> loadAnotherOnceSealedFilesAreLost(boolean eraseAgain) {
    load(IDS, "first");
    erase("first");
    sealVersions();
    if (eraseAgain) {
      erase("first");
      erase("value-0");
    }
    sealedFiles().forEach(voter.drive()::loseFile);
    voter.process().kill();
    voter.startIfDown();
    scene.world.runFor(A_WHILE);
    return scene.finish(scene.new Client().start(it -> load(it, "other", "apple")));
  }

  @Test
  void lostSealedFilesStopNoOtherDictionary() {
    assertThat(loadAnotherOnceSealedFilesAreLost(false)).isCompleted();
  }

  @Test
  void norIfTheLogHasAnErasureThatNeedsThem() throws Exception {
    CompletableFuture<Long> load = loadAnotherOnceSealedFilesAreLost(true);

    KnownIssue.expectFailure(
        "lost-sealed-file-stops-the-catalogs-replay", () -> assertThat(load).isCompleted());
  }
}
