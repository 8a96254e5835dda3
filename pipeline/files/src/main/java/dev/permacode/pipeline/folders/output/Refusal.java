package dev.permacode.pipeline.folders.output;

import dev.permacode.core.PermacodeException;
import dev.permacode.pipeline.folders.manifest.OutputFolder;

/** As a failure's cause, says that the folder won't have the run. No retry of it can pass. */
final class Refusal extends Exception {
  private static final long serialVersionUID = 1;

  /** What readers wait for, if the run is new to the folder. */
  enum Awaited {
    NOTHING,
    /** The cure may be to rename an input, or leave it out. */
    ANY_RETRY,
    THE_SAME_INPUTS
  }

  final Awaited awaited;

  private Refusal(Awaited awaited) {
    super(null, null, false, false);
    this.awaited = awaited;
  }

  static PermacodeException ofRevision(String message) {
    return new PermacodeException(
        PermacodeException.Kind.INVALID, message, new Refusal(Awaited.THE_SAME_INPUTS));
  }

  static PermacodeException of(String message) {
    return new PermacodeException(
        PermacodeException.Kind.INVALID, message, new Refusal(Awaited.ANY_RETRY));
  }

  static PermacodeException overtaken(OutputFolder folder) {
    return withNoGap(
        "Another run has taken this one's place in %s. Run the one that you want again, alone."
            .formatted(folder));
  }

  /** Of rows that the folder has already, or that can't be meant for it. */
  static PermacodeException withNoGap(String message) {
    return new PermacodeException(
        PermacodeException.Kind.INVALID, message, new Refusal(Awaited.NOTHING));
  }
}
