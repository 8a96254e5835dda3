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

  /** Empty if the file has gone. */
  Optional<byte[]> read(String name);

  /** The name is new. The file appears whole or not at all, and then outlasts a power cut. */
  void create(String name, byte[] bytes);

  void delete(String name);
}
