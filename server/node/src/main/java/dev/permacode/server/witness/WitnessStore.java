package dev.permacode.server.witness;

import dev.permacode.store.SwapFile;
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
   * Returns false, and does nothing, if the name is taken. The file appears whole or not at all,
   * and then outlasts a power cut.
   */
  boolean create(String name, byte[] bytes);

  void delete(String name);

  /** Reads a file that is changed by {@link #swap}. Empty if there is none. */
  Optional<SwapFile.Revision> readRevision(String name);

  /** As {@link SwapFile#swap}. A write whose call has failed may land at any later time. */
  Optional<String> swap(String name, Optional<String> tag, byte[] bytes);

  /** As {@link SwapFile#swapsIntoAGap}. */
  default boolean swapsIntoAGap(String name) {
    return false;
  }

  /** The files in a folder of this one, which is made by the first that is created. */
  WitnessStore inside(String folder);
}
