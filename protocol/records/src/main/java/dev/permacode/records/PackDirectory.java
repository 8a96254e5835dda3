package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.List;

/**
 * The end of a pack file, which says where its slabs are.
 *
 * @param shards the count that the slabs' shard numbers and fingerprints belong to
 */
public record PackDirectory(
    @Tag(1) long dictionary, @Tag(2) int shards, @Tag(3) List<Entry> entries) {
  public record Entry(@Tag(1) StoredSlab header, @Tag(2) long[] extents) {}
}
