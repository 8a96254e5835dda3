package dev.permacode.simulator.world;

import org.jspecify.annotations.Nullable;

/** A check failed. It is an Error, so that the code under test doesn't take it for a fault. */
public final class Violation extends Error {
  private static final long serialVersionUID = 1L;

  public Violation(String check, String what) {
    this(check, what, null);
  }

  public Violation(String check, String what, @Nullable Throwable cause) {
    super(check + ": " + what, cause);
  }
}
