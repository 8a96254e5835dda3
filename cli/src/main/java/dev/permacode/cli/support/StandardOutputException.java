package dev.permacode.cli.support;

import dev.permacode.core.FileErrors;
import java.io.IOException;

/** A command's result did not reach standard output. */
public final class StandardOutputException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean readerLeft;

  public StandardOutputException(IOException cause) {
    super("Standard output can't be written: " + FileErrors.reason(cause) + ".", cause);
    // Java gives EPIPE no type of its own. The launcher fixes the locale, and so this text.
    readerLeft = "Broken pipe".equals(cause.getMessage());
  }

  /** As {@code head} does, once it has what it wanted. */
  public boolean readerLeft() {
    return readerLeft;
  }
}
