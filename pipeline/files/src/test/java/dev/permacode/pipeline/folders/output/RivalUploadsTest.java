package dev.permacode.pipeline.folders.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store may keep the earlier run's file, if that run's upload began after the later run's. */
final class RivalUploadsTest extends OneLake {
  /** Both files have the same size. */
  @ParameterizedTest
  @ValueSource(strings = {"bitmap", "export"})
  void theLaterRunHasItsFileOrFailsAndIsRunAgain(String command) {
    String later = "a=z --revision 2 --overwrite --command " + command;
    List<String> errors = new ArrayList<>();
    atEveryStep(
        requests -> {
          store.keepsUploadThatBeganLast = true;
          Lake.Run first = stallAfter("a=y --command " + command, "create .*/open/.*");
          Lake.Run second = lake.start(LoadLine.of(later), 0);
          boolean hasMore = second.actor.stepThroughSleeps(requests);
          var _ = finish(first);
          String error = finish(second);
          if (!error.isEmpty()) {
            errors.add(error);
            load(later);
          }
          assertThat(lake.plainFiles()).map(it -> it.row().bytes()).containsExactly("z");
          return hasMore;
        });
    assertThat(errors).isNotEmpty().allMatch(error -> error.contains("Run this again"));
  }
}
