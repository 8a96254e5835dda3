package dev.permacode.pipeline.folders.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.store.LocalFile;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class BinsTest extends OneLake {
  private static final String BITMAP = " --command bitmap --overwrite";

  @ParameterizedTest
  @CsvSource({"a b, a", "a.roaring b.roaring, a.roaring", "a.roaring, --id none"})
  void aRunThatStallsAtAnyStepInAnObjectStoreTakesNoNewerFile(String all, String fewer) {
    atEveryStep(
        requests -> {
          load(all + BITMAP);
          Lake.Run stalled = stallAfter(fewer + BITMAP, "create .*/log/_2");
          boolean lives = stalled.actor.step(requests);
          stalled.actor.pause();
          load(all + BITMAP);
          var _ = finish(stalled);
          assertHolds(all);
          return lives;
        });
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void aDeletionThatStallsAtAnyStepOnADiskTakesNoNewerFile(
      boolean isHelper, boolean dies, @TempDir Path folder) {
    atEveryStep(
        requests -> {
          Path root = folder.toRealPath().resolve("" + requests);
          lake = new Lake(new LocalFile(root), requests);
          load("a b" + BITMAP);
          Lake.Run stalled = stallAfter("a" + BITMAP, "create .*/log/_2");
          if (isHelper) {
            stalled.actor.kill();
            stalled = stallAfter("a" + BITMAP, "create .*/open/.*");
          }
          boolean lives = stalled.actor.step(requests);
          if (dies) {
            stalled.actor.kill();
          } else {
            stalled.actor.pause();
          }
          load("a b" + BITMAP);
          if (!dies) {
            var _ = finish(stalled);
          }
          assertHolds("a b");
          assertThat(root.resolve("out/_permacode/drafts")).isEmptyDirectory();
          return lives;
        });
  }
}
