package dev.permacode.core.protocol;

import dev.permacode.core.Digests;
import dev.permacode.core.wire.Tag;

/**
 * What an import is to commit. It is staged like any load, under an id that only this plan has, and
 * commits only if its replicas hold just this.
 *
 * @param parent the version that its pairs were checked against
 * @param size its highest code
 * @param digest the sum of its segments' digests, which cover the labels
 * @param lastListed if it has gaps, the highest code listed in each shard that gains strings
 */
public record ImportPlan(
    @Tag(1) Head parent,
    @Tag(2) long size,
    @Tag(3) long count,
    @Tag(4) long digest,
    @Tag(5) long[] lastListed) {

  /** No attempt with it opens without this plan, or its strings would get other codes. */
  public String loadId() {
    return Version.Kind.IMPORT.loadId(Digests.fold(digest, parent.size(), size, count));
  }
}
