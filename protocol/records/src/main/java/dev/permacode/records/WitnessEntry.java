package dev.permacode.records;

import dev.permacode.core.wire.Tag;
import java.util.List;

/**
 * How far each dictionary of a cluster had come: part of its {@link WitnessRecord}, and up to
 * format 5 a file of its own.
 *
 * @param lost what earlier entries said, and the catalog lacks or has forked from. It is carried on
 *     until an operator has given it up.
 * @param apart relatives that format 4 set apart, and the ids of their entries. No more are added.
 * @param replaces in format 5, the ids of the entries that its writer had just listed
 * @param deleted the ids of some entries that had been deleted before that listing
 * @param floors for the origins whose highest code none of these records reaches
 * @param birth that of the record's file when it was written, or 0. A copy of the file has another.
 */
public record WitnessEntry(
    @Tag(1) List<Reached> dictionaries,
    @Tag(2) List<Reached> lost,
    @Tag(3) long[] apart,
    @Tag(Tag.SKIPPABLE) long[] replaces,
    @Tag(Tag.SKIPPABLE + 1) long[] deleted,
    @Tag(Tag.SKIPPABLE + 2) List<Floor> floors,
    @Tag(Tag.SKIPPABLE + 3) long birth) {
  public WitnessEntry(List<Reached> dictionaries, List<Reached> lost, long[] apart) {
    this(dictionaries, lost, apart, new long[0], new long[0], List.of(), 0);
  }

  public WitnessEntry withFloors(List<Floor> all) {
    return new WitnessEntry(dictionaries, lost, apart, replaces, deleted, all, birth);
  }

  public WitnessEntry withBirth(long ofItsFile) {
    return new WitnessEntry(dictionaries, lost, apart, replaces, deleted, floors, ofItsFile);
  }

  /**
   * A code that some dictionary of the origin may have given, in a version that nobody has.
   *
   * @param isOpenEnded whether an earlier witness may have known higher ones
   */
  public record Floor(@Tag(1) long origin, @Tag(2) long code, @Tag(3) boolean isOpenEnded) {}

  /**
   * A dictionary's newest version and rule.
   *
   * @param resumptions an id for each version by which an operator had resumed it
   * @param eras those of its history, and of histories that it has given up. No code has two
   *     strings in all of their versions.
   * @param origin as in its spec
   * @param isDropped whether this is only kept for a catalog from before that, or a restore
   * @param isHeld whether its loads were held. Only a later version ends that.
   * @param isFreshRestore whether it came from a backup, and has not been resumed since
   * @param lastErasure the newest version that erased values, or 0
   * @param erasedMillis as in a {@link RuleRecord}
   * @param turn the number of the owner file that its last resume made, or 0
   * @param lastList the id of the last erasure's {@link ErasureList}, or 0. A witness that lacks it
   *     has yet to be filled.
   */
  public record Reached(
      @Tag(1) long dictionary,
      @Tag(2) String name,
      @Tag(3) StoredHead head,
      @Tag(4) StoredAlteredRule rule,
      @Tag(5) long[] resumptions,
      @Tag(6) List<Era> eras,
      @Tag(7) long origin,
      @Tag(8) int renames,
      @Tag(9) boolean isDropped,
      @Tag(Tag.SKIPPABLE) boolean isHeld,
      @Tag(Tag.SKIPPABLE + 1) boolean isFreshRestore,
      @Tag(Tag.SKIPPABLE + 2) long lastErasure,
      @Tag(Tag.SKIPPABLE + 3) long erasedMillis,
      @Tag(Tag.SKIPPABLE + 4) long turn,
      @Tag(Tag.SKIPPABLE + 810) long lastList) {
    public Reached asDropped() {
      return new Reached(
          dictionary,
          name,
          head,
          rule,
          resumptions,
          eras,
          origin,
          renames,
          true,
          isHeld,
          isFreshRestore,
          lastErasure,
          erasedMillis,
          turn,
          lastList);
    }

    public Reached withRenames(int count) {
      return new Reached(
          dictionary,
          name,
          head,
          rule,
          resumptions,
          eras,
          origin,
          count,
          isDropped,
          isHeld,
          isFreshRestore,
          lastErasure,
          erasedMillis,
          turn,
          lastList);
    }

    public Reached withEras(List<Era> all) {
      return new Reached(
          dictionary,
          name,
          head,
          rule,
          resumptions,
          all,
          origin,
          renames,
          isDropped,
          isHeld,
          isFreshRestore,
          lastErasure,
          erasedMillis,
          turn,
          lastList);
    }

    public Reached withTurn(long number) {
      return new Reached(
          dictionary,
          name,
          head,
          rule,
          resumptions,
          eras,
          origin,
          renames,
          isDropped,
          isHeld,
          isFreshRestore,
          lastErasure,
          erasedMillis,
          number,
          lastList);
    }

    /** Whether another system may still be giving codes under its name. */
    public boolean isMovingIn() {
      return isHeld && !isFreshRestore;
    }

    /** Of two that are in one history. */
    public boolean isAsFarAs(Reached other) {
      return head.version() >= other.head.version()
          && rule.number() >= other.rule.number()
          && renames >= other.renames
          && erasedMillis >= other.erasedMillis
          && (isHeld || !other.isHeld || head.version() > other.head.version());
    }
  }

  /** The versions that one leader committed, up to this one. */
  public record Era(@Tag(1) long id, @Tag(2) long lastVersion) {}
}
