package dev.permacode.core.protocol;

import dev.permacode.core.wire.Tag;
import java.util.List;
import java.util.Optional;

/**
 * The catalog's last change that makes no version: a new dictionary, rule or placement. Nodes
 * remember it, so that a restored catalog can't forget such a change unnoticed.
 *
 * @param at an entry of the catalog's log, at or after that change
 * @param digest of every dictionary's identity, rule and placement
 * @param resumptions every version by which an operator had resumed a dictionary
 * @param rules those of the dictionaries that have been altered
 */
public record Milestone(
    @Tag(1) Entry at,
    @Tag(2) long digest,
    @Tag(3) List<Resumption> resumptions,
    @Tag(4) List<AlteredRule> rules,
    @Tag(value = 810, since = 6) List<LastErasure> erasures) {
  /** What a node remembers until it has heard of one. */
  public static final Milestone NONE =
      new Milestone(new Entry(0, 0), 0, List.of(), List.of(), List.of());

  /** So that the erasure is missed even if the witness is lost along with it. */
  public record LastErasure(@Tag(1) long dictionary, @Tag(2) long list) {}

  public record Entry(@Tag(1) long term, @Tag(2) long index) {}

  /** The id tells it from those of every other dictionary and history. */
  public record Resumption(@Tag(1) long id) {}

  /**
   * What a leader says of the milestones.
   *
   * @param current empty while its catalog may be an old one
   * @param held those of earlier terms that nodes have told of, and that its log holds
   * @param forgiven those that it lacks, but that make no difference or were given up
   */
  public record Verdict(
      @Tag(1) Optional<Milestone> current,
      @Tag(2) List<Entry> held,
      @Tag(3) List<Entry> forgiven) {}

  /** What a node remembers, and whether that is on its disk. */
  public record Testimony(@Tag(1) Milestone milestone, @Tag(2) boolean saved) {}
}
