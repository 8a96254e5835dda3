package dev.permacode.records;

import dev.permacode.core.wire.Tag;

/** An open attempt at a load. Its id is unique in the cluster, and ids only rise. */
public record Attempt(
    @Tag(1) long id,
    @Tag(2) long dictionary,
    @Tag(3) String loadId,
    @Tag(4) int parts,
    @Tag(600) String credential) {
  public Attempt(long id, long dictionary, String loadId, int parts) {
    this(id, dictionary, loadId, parts, "");
  }
}
