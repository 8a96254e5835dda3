package dev.permacode.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.wire.FormatLevel;
import dev.permacode.testkit.Schema;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class LettersTest {
  private static final Schema LETTERS = Schema.of(Letter.class, Reply.class);

  @Test
  void theyChangeOnlyInWaysThatEarlierReleasesCanLiveWith() throws IOException {
    LETTERS.assertCompatibleWith(Path.of("letters.schema"));
  }

  /** The log doesn't know the cluster's format level, so nothing would hold such a part back. */
  @Test
  void noneNeedsAHigherLevel() {
    assertThat(LETTERS.parts()).noneMatch(part -> part.since() > FormatLevel.LAST_FULL_STOP);
  }
}
