package dev.permacode.server.witness;

import java.util.Optional;
import java.util.Set;

/**
 * Small files outside the cluster. Any call may block for long, or fail with {@code UNAVAILABLE}.
 * {@code toString} says where they are.
 */
public interface WitnessStore {
  /** Has every file that was there throughout the call. A place that doesn't exist has none. */
  Set<String> names();

  /** False for a folder that is not there, as on a share that is not mounted. */
  default boolean exists() {
    return true;
  }

  /**
   * Comes before a task's first listing of the files whose names start so, which a store may have
   * in several places.
   */
  default void lookFor(String prefix) {}

  /** Empty if the file has gone. */
  Optional<byte[]> read(String name);

  /**
   * Does nothing if the name is taken. The file appears whole or not at all, and then outlasts a
   * power cut.
   */
  void create(String name, byte[] bytes);

  void delete(String name);

  /** The files in a folder of this one, which is made by the first that is created. */
  WitnessStore inside(String folder);
}
