package dev.permacode.pipeline.folders.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.pipeline.folders.output.LoadLine.Row;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A run dies before each of its requests in turn. Readers are not misled, and a rerun mends it. */
final class KilledRunsTest {
  @ParameterizedTest
  @CsvSource({
    ", a eu/b us/c",
    ", a eu/b --id h1 --append",
    "a --id h1 --append, b eu/c --id h2 --append",
    "a eu/b, a eu/b us/c",
    "a eu/b us/c, a=y eu/d us/c --revision 2",
    "a eu/b --id h1, a=y us/c --id h1 --revision 2 --overwrite"
  })
  void atEveryStep(String earlier, String killed) {
    OverlappingRunsTest.onVirtualThread(
        () -> {
          int death = 0;
          while (diesAndIsRerun(earlier, LoadLine.of(killed), death)) {
            death++;
          }
          assertThat(death).isGreaterThan(20);
        });
  }

  /** Returns whether the run had more steps than so many. */
  private static boolean diesAndIsRerun(String earlier, LoadLine line, int steps)
      throws IOException {
    Lake lake = new Lake(new ObjectStore().at("/lake"), steps);
    Promises promises = new Promises(lake);
    Set<Row> wanted = new TreeSet<>(line.rows());
    if (earlier != null) {
      assertThat(lake.alone(LoadLine.of(earlier))).isEmpty();
      wanted.addAll(earlier.contains("--append") ? LoadLine.of(earlier).rows() : Set.of());
    }
    Actors.Actor run = lake.start(line, 0).actor;
    boolean lived = run.stepThroughSleeps(steps);
    run.kill();
    var _ = promises.read("out");

    assertThat(lake.alone(line)).as("the rerun after %d steps", steps).isEmpty();
    assertThat(promises.read("out")).as("after %d steps", steps).containsExactlyElementsOf(wanted);
    assertThat(lake.records("open")).isEmpty();
    return lived;
  }
}
