package dev.permacode.core.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class DoubtsTest {
  private static final Doubt DOUBT = new Doubt("a.csv", "row 7", "it is odd.", "Add --odd.");

  @Test
  void aDoubtNamesItsPlaceItsCauseAndBothWaysOut() {
    assertThatThrownBy(() -> new Doubts(Reading.DEFAULT, Wording.COMMAND).raise(DOUBT))
        .hasMessage(
            "a.csv, row 7: it is odd. Add --odd. To take the values as they are, use --exact.");
  }

  @Test
  void exactAndARerunSilenceIt() {
    Doubts rerun = new Doubts(Reading.DEFAULT, Wording.COMMAND, () -> true);
    assertThat(rerun.areHeard()).isTrue();
    for (Doubts doubts : new Doubts[] {Doubts.NONE, rerun}) {
      doubts.raise(DOUBT);
      assertThat(doubts.areHeard()).isFalse();
    }
  }
}
