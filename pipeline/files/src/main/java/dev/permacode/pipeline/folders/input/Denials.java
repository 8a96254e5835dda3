package dev.permacode.pipeline.folders.input;

import dev.permacode.store.Location;
import java.io.IOException;
import java.nio.file.AccessDeniedException;

/**
 * A user may be shut out of the folders above and beside their input, which are then passed over.
 * But a store that is reloading its policies denies everything for a moment.
 */
public final class Denials {
  @FunctionalInterface
  public interface Question<R> {
    R ask() throws IOException;
  }

  private Denials() {}

  /** A denial is believed only if it comes again after the store has answered for the input. */
  public static <R> R ask(Location input, Question<R> question, R ifShut) throws IOException {
    try {
      return question.ask();
    } catch (AccessDeniedException perhapsPassing) {
      var _ = input.real().status();
    }
    try {
      return question.ask();
    } catch (AccessDeniedException lasting) {
      return ifShut;
    }
  }
}
