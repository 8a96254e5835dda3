package dev.permacode.server.leader;

import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.server.catalog.DictionaryState;

/** What an operator's resume means in a dictionary's state. It never does two of these at once. */
enum ResumeMeaning {
  /** It asks only to end a hold, but there is none, or a loss has to be answered for first. */
  NO_HOLD_TO_END,

  /** It says again what has already been done. */
  REPEAT,

  /** It gives up whatever was lost, and lifts any stop. A hold stays. */
  GIVES_UP_LOSS,

  /**
   * It retires the codes that a backup lacks, which doesn't say that the old system has stopped.
   */
  RETIRES_UNDER_HOLD,

  ENDS_HOLD;

  /**
   * Decides by the state, and by what the leader has found.
   *
   * @param isRepeat whether the dictionary was last resumed above the same code
   * @param lacksRules whether a relative or the witness has a rule that it lacks
   * @param holdIsInherited whether the backup was itself taken under an import's hold
   */
  static ResumeMeaning of(
      CatalogRequest.Resume request,
      DictionaryState state,
      boolean witnessIsMissing,
      boolean isRepeat,
      boolean lacksRules,
      boolean holdIsInherited) {
    boolean hasLoss = state.isStopped() || witnessIsMissing;
    boolean isAboutHold = state.isHeld() && !hasLoss && !request.nothingLost();
    if (request.onlyHeld()) {
      return isAboutHold ? ENDS_HOLD : NO_HOLD_TO_END;
    } else if (!isAboutHold) {
      return isRepeat && !hasLoss ? REPEAT : GIVES_UP_LOSS;
    } else if (isRepeat) {
      return lacksRules ? ENDS_HOLD : REPEAT;
    }
    return holdIsInherited ? RETIRES_UNDER_HOLD : ENDS_HOLD;
  }
}
