package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Turns what futures and libraries throw into the project's errors. */
final class Failures {
  private Failures() {}

  static String reason(Throwable failure) {
    Throwable cause = failure;
    while ((cause instanceof CompletionException || cause instanceof ExecutionException)
        && cause.getCause() != null) {
      cause = cause.getCause();
    }
    return cause instanceof PermacodeException ours ? ours.getMessage() : cause.toString();
  }

  static PermacodeException notLeading() {
    return PermacodeException.unavailable("This node does not lead the catalog. Ask the leader.");
  }

  static PermacodeException disk(Path path, IOException cause) {
    return new PermacodeException(
        PermacodeException.Kind.UNAVAILABLE,
        "Cannot use " + path + " (" + cause + "). Check the disk and its free space.",
        cause);
  }
}
