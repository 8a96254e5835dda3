package dev.permacode.records;

import dev.permacode.core.wire.Tag;

/** A slab's header on disk. A node that copies the slab takes it over as it is, with the pages. */
public record StoredSlab(
    @Tag(1) int shard,
    @Tag(2) int count,
    @Tag(3) long salt,
    @Tag(4) long length,
    @Tag(5) long contentsOffset,
    @Tag(6) Source origin,
    @Tag(7) long seal) {

  public sealed interface Source {}

  public record Staging(@Tag(1) long attempt, @Tag(2) long roster) {}

  @Tag(1)
  public record FromLoad(
      @Tag(1) Staging id, @Tag(2) long checkedSize, @Tag(3) long digest, @Tag(4) long checkedCount)
      implements Source {}

  @Tag(2)
  public record FromMerge(
      @Tag(1) long parentDigest,
      @Tag(2) long digest,
      @Tag(3) StoredHead last,
      @Tag(400) long codeBefore,
      @Tag(401) long erased)
      implements Source {}
}
