package dev.permacode.pipeline.folders.output;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A file that comes again under another name adds no rows unless that is asked for. */
final class CopiesTest extends OneLake {
  @ParameterizedTest
  @CsvSource({
    "a=C, a=C b=C",
    "a=C, b=C --id h --append",
    "a=C --id g --append, b=C --id h --append --revision 2",
    "eu/a=C --id g --append, eu/b=C --id h --append"
  })
  void itIsRefused(String first, String again) throws IOException {
    load(first);
    refuse(again, "b.txt has the same rows", "a.txt", "--allow-copies");
    assertHolds(first);
  }

  @Test
  void anHourThatHasOtherFilesTooIsMissedUntilItIsRunWithoutIt() throws IOException {
    load("a=C --id g --append");
    refuseAndMiss("b=C c --id h --append", "Leave out b.txt,");
    load("c --id h --append");
    assertHolds("a=C c");
  }

  @Test
  void aRestatementMayRenameAFile() throws IOException {
    load("a=C --id g --append");
    load("b=C --id g --append --revision 2");
    load("c=C --revision 3 --overwrite");
    assertHolds("c=C");
  }

  @Test
  void itIsFoundAmongManySizesAndAmongLateFiles() throws IOException {
    String many =
        IntStream.range(2, 70)
            .mapToObj(size -> size + "=" + "x".repeat(size))
            .collect(joining(" "));
    load(many + " --id g --append");
    load(many + " a=C --id g");
    refuse("b=C --id h --append", "a.txt");
  }

  @Test
  void itIsFoundInAnotherPartOfTheLoad() {
    load("a=C b --id g --parts 2");
    assertThat(lake.alone(LoadLine.of("a=C b c d=C --id g --parts 2")))
        .contains("d.txt has the same rows");
  }
}
