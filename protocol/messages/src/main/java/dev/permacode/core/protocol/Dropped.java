package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;

/**
 * What the catalog keeps, for ever, of a dictionary that was dropped. Nodes delete its files only
 * on this word, and never because a catalog lacks it (R8).
 *
 * @param highestCode the highest that was known of, in lost versions too
 * @param wasStopped whether the catalog may have been an old one, which can yet be put aside
 * @param rule the newest that was known of, in lost history too
 * @param wasFreshRestore whether it came from a backup, and was never resumed
 */
public record Dropped(
    @Tag(1) long dictionary,
    @Tag(2) long origin,
    @Tag(3) String name,
    @Tag(4) long highestCode,
    @Tag(5) boolean wasStopped,
    @Tag(6) AlteredRule rule,
    @Tag(Tag.SKIPPABLE) boolean wasFreshRestore) {
  /** Higher codes are from a history that the operator knew nothing of. */
  public boolean covers(long id, Head version) {
    return id == dictionary && version.size() <= highestCode;
  }
}
