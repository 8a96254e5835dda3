package dev.permacode.server.replica;

/** Whether the last load that had to write on this node found room. */
final class LastLoad {
  private long attempt;
  private boolean lackedRoom;

  synchronized void noteStaged(long staged) {
    attempt = staged;
    lackedRoom = false;
  }

  /** A load that was given up may still be failing here after a later one has fitted. */
  synchronized void noteNoRoom(long failed) {
    if (failed >= attempt) {
      attempt = failed;
      lackedRoom = true;
    }
  }

  /** The room may have been taken only by such a load, so that the strings fitted just after. */
  synchronized void noteRepaired(long repaired) {
    if (repaired >= attempt) {
      noteStaged(repaired);
    }
  }

  synchronized boolean lackedRoom() {
    return lackedRoom;
  }
}
