package dev.permacode.pipeline.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.permacode.core.PermacodeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class OwnPartTest {
  @Test
  @Timeout(120)
  void aRestartedWorkerRefusesToFinishWhatItNeverRead() {
    assertThatThrownBy(new OwnPart()::finish)
        .isInstanceOfSatisfying(
            PermacodeException.class,
            e -> assertThat(e.kind()).isEqualTo(PermacodeException.Kind.UNAVAILABLE));
  }
}
