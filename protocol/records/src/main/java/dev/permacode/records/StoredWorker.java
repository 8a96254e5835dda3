package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.List;

/**
 * A worker on the cluster's list. It keeps its id when it restarts, and perhaps not its address.
 */
public record StoredWorker(
    @Tag(1) String id,
    @Tag(2) StoredAddress address,
    @Tag(3) List<String> roots,
    @Tag(4) List<String> backupRoots) {
  public boolean replaces(StoredWorker other) {
    return id.equals(other.id) || address.equals(other.address);
  }
}
