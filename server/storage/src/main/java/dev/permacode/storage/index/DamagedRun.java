package dev.permacode.storage.index;

/** A run can't be used. No string is lost by that: its user drops it, and builds another. */
public final class DamagedRun extends RuntimeException {

  private static final long serialVersionUID = 1;

  private final transient IndexRun run;

  DamagedRun(IndexRun run, String message) {
    super(message);
    this.run = run;
  }

  public IndexRun run() {
    return run;
  }
}
