package dev.permacode.consensus;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Predicate;

/**
 * What the log's commands are applied to. It starts empty and keeps nothing across a restart: the
 * log restores the last snapshot and applies what follows. Calls come one at a time.
 */
public interface StateMachine {
  /** Comes before any other call. */
  default void attach(Archive archive) {}

  /** Comes before each snapshot. Moves state into the archive, and returns every file in use. */
  default List<Long> seal() {
    return List.of();
  }

  /** Applies a committed command. If this throws, the voter must stop rather than skip it. */
  byte[] apply(byte[] command);

  void snapshot(OutputStream out) throws IOException;

  /** Replaces the whole state with a snapshot's. */
  void restore(InputStream in) throws IOException;

  /**
   * Comes between two commands, where the cluster was copied or moved. From here on it has this
   * identity, and must forget every address that it has stored.
   */
  void moved(long cluster);

  /**
   * A command that says that the log may lack some that were committed, as it comes from copies. It
   * is applied before any leader serves.
   */
  byte[] lossWarning();

  /** Whether it is stopped, and nobody has chosen it over a rival history. Any thread may ask. */
  default boolean mayBePutAside(Predicate<Position> rivalHolds) {
    return false;
  }

  /** Asked after each command: whether that and all before it should now leave the disk. */
  default boolean wantsLogPurged() {
    return false;
  }

  /** Whether it can no longer read part of its state. The log then restores it and replays. */
  default boolean isDamaged() {
    return false;
  }
}
