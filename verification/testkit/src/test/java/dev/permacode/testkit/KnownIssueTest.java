package dev.permacode.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

final class KnownIssueTest {
  @Test
  void aBugThatIsStillThereSkipsItsTest() {
    assertThatThrownBy(() -> KnownIssue.expectFailure("sums", () -> assertThat(3).isEven()))
        .isInstanceOf(TestAbortedException.class);
  }

  @Test
  void aBugThatIsGoneFailsItsTest() {
    assertThatThrownBy(() -> KnownIssue.expectFailure("sums", () -> assertThat(4).isEven()))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("sums is gone");
  }

  @Test
  void aBrokenCheckIsNotTakenForTheBug() {
    KnownIssue.Check broken =
        () -> {
          throw new IOException("No such file");
        };
    assertThatThrownBy(() -> KnownIssue.expectFailure("sums", broken))
        .isInstanceOf(IOException.class);
  }
}
