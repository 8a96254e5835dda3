package dev.permacode.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class AssignCallTest {
  @Test
  void theCallsOfALoadHearWhereABugIsAndNotWhatItQuotes() {
    Throwable own = new NumberFormatException("For input string: ann@example.org");
    Throwable ofANode = new PermacodeException(Kind.INTERNAL, "A node failed with " + own);

    for (Throwable bug : List.of(own, ofANode, Load.unfinished(own, "id", Optional.empty()))) {
      assertThat(AssignCall.reasonOf(bug)).doesNotContain("ann@").contains("bug");
      assertThat(AssignCall.outcomeUnknown(bug).getMessage()).doesNotContain("ann@");
    }
    assertThat(AssignCall.reasonOf(own)).contains("NumberFormatException", "AssignCallTest.java");
  }
}
