package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.List;
import java.util.Optional;

/**
 * One write to the catalog's log. It replaces the entries from {@code first} on.
 *
 * @param head present on a file's first page only
 * @param votedFor the voter that got the vote in this term, or 0
 * @param commit the last entry that is known to be committed
 * @param recorded the last that the witness is known to have had
 */
public record LogPage(
    @Tag(1) Optional<Head> head,
    @Tag(2) long term,
    @Tag(3) long votedFor,
    @Tag(4) long commit,
    @Tag(5) long first,
    @Tag(6) List<Entry> entries,
    @Tag(value = 840, since = 6) StoredPosition recorded) {

  /**
   * Whose log it is, where that voter last took part, and the snapshot that the entries follow.
   *
   * <p>No other voter goes by the last three, so an earlier release may pass over them.
   *
   * @param born when this very file was made, or 0
   * @param copied whether it comes from a copy, and has not caught up since
   * @param formerId written up to format 5, and no longer read
   */
  public record Head(
      @Tag(1) Peer owner,
      @Tag(2) long cluster,
      @Tag(3) List<StoredAddress> seeds,
      @Tag(4) Snapshot snapshot,
      @Tag(Tag.SKIPPABLE) long born,
      @Tag(Tag.SKIPPABLE + 1) boolean copied,
      @Tag(Tag.SKIPPABLE + 2) long formerId,
      @Tag(Tag.SKIPPABLE + 3) boolean isAhead) {}

  /** The state after the entry with this term and index is in the file with this number. */
  public record Snapshot(
      @Tag(1) long term,
      @Tag(2) long index,
      @Tag(3) Roster roster,
      @Tag(4) long file,
      @Tag(5) long bytes,
      @Tag(6) int checksum) {}

  /** A command, unless that is empty; and the voters from here on, if given. */
  public record Entry(@Tag(1) long term, @Tag(2) byte[] command, @Tag(3) Optional<Roster> roster) {}

  /** During a change, the successors are named first, and vote once it is joint. */
  public record Roster(
      @Tag(1) long cluster,
      @Tag(2) List<Peer> voters,
      @Tag(3) List<Peer> successors,
      @Tag(4) boolean joint) {}

  /** A voter's identity, and its address. */
  public record Peer(@Tag(1) long id, @Tag(2) StoredAddress address) {}
}
