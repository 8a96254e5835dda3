package dev.permacode.pipeline.output;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.manifest.OutputFolder;

/** As a failure's cause, says that the folder won't have the run. No retry of it can pass. */
final class Refusal extends Exception {
  private static final long serialVersionUID = 1;

  /** Whether the run's rows may belong in the folder all the same, and are not there. */
  final boolean mayLeaveAGap;

  private Refusal(boolean mayLeaveAGap) {
    super(null, null, false, false);
    this.mayLeaveAGap = mayLeaveAGap;
  }

  static PermacodeException of(String message) {
    return new PermacodeException(PermacodeException.Kind.INVALID, message, new Refusal(true));
  }

  static PermacodeException overtaken(OutputFolder folder) {
    return withNoGap(
        "Another run has taken this one's place in %s. Run the one that you want again, alone."
            .formatted(folder));
  }

  /** Of rows that the folder has already, or that can't be meant for it. */
  static PermacodeException withNoGap(String message) {
    return new PermacodeException(PermacodeException.Kind.INVALID, message, new Refusal(false));
  }
}
