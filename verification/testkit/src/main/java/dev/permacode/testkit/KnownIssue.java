package dev.permacode.testkit;

import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

/** Marks a test of an open bug as expected to fail. docs/known-issues.md lists each. */
public final class KnownIssue {
  private KnownIssue() {}

  /** Assertions of the right behaviour. */
  public interface Check {
    void run() throws Exception;
  }

  /**
   * Ends the test as skipped while the check fails an assertion, and fails it once the check
   * passes. The test's preparations stay outside the check, so that their failure is never taken
   * for the bug.
   *
   * @param name the bug's name in journal/bugs/
   */
  public static void expectFailure(String name, Check rightBehaviour) throws Exception {
    try {
      rightBehaviour.run();
    } catch (AssertionError stillThere) {
      abort("Known issue %s: %s".formatted(name, stillThere.getMessage()));
    }
    fail("Known issue %s is gone. Unmark its test, and take it off the list.".formatted(name));
  }
}
