package dev.permacode.consensus;

import java.nio.ByteBuffer;

/**
 * What a voter tells those who are rejoining.
 *
 * @param boot random, and new each time the voter opens its log
 * @param cluster the catalog's identity, or 0 if the voter has none yet
 * @param setAside it has set a damaged log aside at some time
 */
record VoterStatus(
    long boot, long cluster, long term, LogPosition last, Stage stage, boolean setAside) {
  private static final int BYTES = 5 * Long.BYTES + 2;

  /** Sent by position. */
  enum Stage {
    /** Has a log, and no reason yet to think it short. */
    RESTARTED,
    /** Opened an empty log, or has heard how far the others are, and has not caught up. */
    REFILLING,
    REJOINED
  }

  boolean holdsEntries() {
    return !last.equals(LogPosition.NONE);
  }

  byte[] toBytes() {
    ByteBuffer out = ByteBuffer.allocate(BYTES).putLong(boot).putLong(cluster).putLong(term);
    out.putLong(last.term()).putLong(last.index());
    return out.put((byte) stage.ordinal()).put((byte) (setAside ? 1 : 0)).array();
  }

  static VoterStatus read(ByteBuffer in) {
    return new VoterStatus(
        in.getLong(),
        in.getLong(),
        in.getLong(),
        new LogPosition(in.getLong(), in.getLong()),
        Stage.values()[in.get()],
        in.get() != 0);
  }
}
