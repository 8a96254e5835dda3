package dev.permacode.simulator;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.permacode.simulator.log.OneTest;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A script that failed under its runner anyway would seem to catch its planted bug. */
class UnplantedScriptsTest {
  static Stream<String> scripts() {
    return PlantedBugTest.plants()
        .map(Plant::command)
        .filter(it -> it.matches("(log|test) .*"))
        .distinct();
  }

  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("scripts")
  void passesWithoutItsPlant(String script, @TempDir Path folder) {
    assertThatCode(() -> OneTest.run(folder, script.split(" "))).doesNotThrowAnyException();
  }
}
