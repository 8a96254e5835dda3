package dev.permacode.server.witness;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Scheduler;
import dev.permacode.records.Closure;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.records.WitnessRecord;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.legacy.ContestedFlags;
import dev.permacode.server.witness.WitnessFiles.Contents;
import dev.permacode.server.witness.WitnessFiles.Strangers;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What concerns other clusters is claimed before it is confirmed. The leader writes the claim in
 * its own record, reads theirs, and rewrites each on condition that it is still as it was read.
 * Their next writes then fail, and they judge the claim before they confirm anything more. So a
 * commit need read nobody's files. verification/model/claims.pml checks these steps.
 */
public record Claims(
    Witness witness, Scheduler scheduler, Catalog catalog, Contents own, Strangers strangers) {
  private static final Duration TO_TRY_A_RIVAL = Duration.ofSeconds(2);

  public Claims with(Contents other) {
    return new Claims(witness, scheduler, catalog, other, strangers);
  }

  public Rivals rivals() {
    return new Rivals(catalog, own, strangers);
  }

  /** All that a load or a move of the position leaves as it is. */
  private static Set<List<Object>> shapeOf(WitnessEntry entry) {
    Stream<List<Object>> present =
        entry.dictionaries().stream()
            .map(
                it ->
                    List.of(
                        it.dictionary(),
                        it.name(),
                        it.rule(),
                        Arrays.toString(it.resumptions()),
                        it.turn(),
                        it.isHeld(),
                        it.isFreshRestore(),
                        it.lastErasure()));
    Stream<List<Object>> lost =
        entry.lost().stream().map(it -> List.of(it.dictionary(), it.head(), it.isDropped()));
    return Stream.concat(present, lost).collect(Collectors.toSet());
  }

  private WitnessRecord record() {
    return own.record().record();
  }

  private boolean isFounded() {
    return own.record().mark().isPresent();
  }

  private Stream<Reached> confirmedOf(long dictionary) {
    return own.entries().values().stream()
        .flatMap(it -> it.dictionaries().stream())
        .filter(it -> it.dictionary() == dictionary);
  }

  private static boolean haveOneLastResume(Reached one, Reached other) {
    return one.dictionary() == other.dictionary()
        && Arrays.equals(one.resumptions(), other.resumptions());
  }

  private boolean mayGiveCodes(Reached copy) {
    return !copy.isFreshRestore() && !catalog.state(copy.dictionary()).isStopped();
  }

  private boolean isNewResume(Reached copy) {
    return copy.resumptions().length > 0
        && confirmedOf(copy.dictionary()).noneMatch(it -> haveOneLastResume(it, copy));
  }

  /**
   * The dictionaries that the entry takes over. A new record can't tell what was settled before.
   */
  private List<Reached> takeovers(WitnessEntry next) {
    return next.dictionaries().stream()
        .filter(it -> (!isFounded() || isNewResume(it)) && mayGiveCodes(it))
        .toList();
  }

  /**
   * Gives it its last resume's number, and for a new resume makes the owner file. One that is
   * stopped before its evictions gets none, so a confirmed number shows that they were made.
   */
  public Reached withItsTurn(Reached copy, Rivals rivals) {
    if (isNewResume(copy) && !mayGiveCodes(copy)) {
      return copy.withTurn(0);
    }
    OptionalLong known = rivals.turnOf(copy.dictionary(), copy.resumptions());
    if (known.isPresent() || copy.resumptions().length == 0 || !mayGiveCodes(copy)) {
      return copy.withTurn(known.orElse(0));
    }
    WitnessRecord.Owner owner = new WitnessRecord.Owner(own.cluster(), copy.dictionary());
    return copy.withTurn(
        witness.owners().take(copy.origin(), owner, rivals.highestTurnOf(copy.origin())));
  }

  public boolean areNeededFor(WitnessEntry next) {
    return !isFounded()
        || !takeovers(next).isEmpty()
        || (!own.kin().isEmpty()
            && (!shapeOf(next).equals(shapeOf(record().entry()))
                || next.dictionaries().stream().anyMatch(this::racesWithKin)));
  }

  /** Whether it has a new version, while no resume has yet set it apart from a relative's. */
  private boolean racesWithKin(Reached copy) {
    return confirmedOf(copy.dictionary()).noneMatch(it -> it.head().equals(copy.head()))
        && own.kin().values().stream()
            .flatMap(it -> it.dictionaries().stream())
            .anyMatch(it -> haveOneLastResume(it, copy));
  }

  public boolean areMadeFor(WitnessEntry next) {
    return record()
        .claim()
        .filter(it -> shapeOf(it).equals(shapeOf(next)) && isUpToDate(it, next))
        .isPresent();
  }

  /** Relatives that race are told apart by their heads alone. */
  private boolean isUpToDate(WitnessEntry claim, WitnessEntry next) {
    return next.dictionaries().stream()
        .filter(this::racesWithKin)
        .allMatch(
            copy ->
                claim.dictionaries().stream()
                    .anyMatch(
                        it ->
                            it.dictionary() == copy.dictionary() && it.head().equals(copy.head())));
  }

  /**
   * Why a resume of the dictionary must wait: a cluster that may have gone on with it can't be
   * read.
   */
  public Optional<PermacodeException> doubtAbout(long dictionary, long origin) {
    long turn = confirmedOf(dictionary).mapToLong(Reached::turn).max().orElse(0);
    return strangers.unread().entrySet().stream()
        .filter(
            file -> {
              long cluster = WitnessFiles.clusterOf(file.getKey());
              // The original has no owner file, and may be in any cluster.
              return (turn == 0 && dictionary != origin)
                  || own.listing().contains(ContestedFlags.nameOf(cluster, origin))
                  || witness.owners().mayHaveOwned(cluster, origin, turn);
            })
        .map(Map.Entry::getValue)
        .findFirst();
  }

  private List<WitnessEntry> allEntries() {
    return Stream.concat(own.entriesWithKin().stream(), strangers.entries().values().stream())
        .toList();
  }

  /** The highest code of any cluster's {@link CodeFloors}, or of any other cluster's copy. */
  public long floorOf(long origin) {
    return copiesElsewhere(origin)
        .mapToLong(it -> it.head().size())
        .reduce(CodeFloors.in(allEntries()).of(origin), Math::max);
  }

  private Stream<Reached> copiesElsewhere(long origin) {
    return WitnessFiles.reachedIn(strangers.entries().values()).stream()
        .filter(it -> it.origin() == origin);
  }

  /** Whether another cluster's record tells of a copy that has gone on as far as this code. */
  public boolean tellsOfARival(long origin, long code) {
    return copiesElsewhere(origin).anyMatch(it -> !it.isFreshRestore() && it.head().size() >= code);
  }

  /**
   * Whether some copy may have given codes that no record here tells of. Either the last to take
   * the origin over is known only by its owner file, or an earlier witness had its record.
   */
  public boolean hasUntoldCodes(long dictionary, long origin) {
    return !witness.owners().isLastOwnedBy(origin, this::isKnownToHaveGoneOn)
        || (catalog.state(dictionary).isUnresumedRestore()
            && CodeFloors.in(allEntries()).isOpenEnded(origin)
            && !tellsOfTheOriginalOf(dictionary, origin));
  }

  /** A former original that knows of its successor has an open-ended floor itself. */
  private boolean tellsOfTheOriginalOf(long restore, long origin) {
    long size = catalog.head(restore).size();
    return strangers.entries().values().stream()
        .filter(entry -> !CodeFloors.in(List.of(entry)).isOpenEnded(origin))
        .flatMap(entry -> entry.dictionaries().stream())
        .anyMatch(it -> it.origin() == origin && !it.isFreshRestore() && it.head().size() >= size);
  }

  private boolean isKnownToHaveGoneOn(long copy) {
    return (catalog.has(copy) && !catalog.state(copy).isUnresumedRestore())
        || catalog.topology().dropped().stream()
            .anyMatch(it -> it.dictionary() == copy && !it.wasFreshRestore())
        || WitnessFiles.reachedIn(allEntries()).stream()
            .anyMatch(it -> it.dictionary() == copy && !it.isFreshRestore());
  }

  /** Rewrites the records of all that the claim concerns. Returns false if one had changed. */
  public boolean press(WitnessEntry next) {
    List<Reached> taken = takeovers(next);
    for (Reached copy : taken) {
      doubtAbout(copy.dictionary(), copy.origin())
          .ifPresent(
              why -> {
                throw PermacodeException.unavailable(String.valueOf(why.getMessage()));
              });
    }
    strangers
        .entries()
        .forEach(
            (name, entry) -> {
              if (WitnessFiles.isEntry(name)) {
                sharedWith(entry, taken)
                    .forEach(it -> witness.flagAsContested(own.cluster(), it.origin()));
              }
            });
    for (ClusterRecord theirs : strangers.records()) {
      List<WitnessRecord.Eviction> evictions =
          taken.stream()
              .filter(it -> hasCopyOf(theirs, it.origin()))
              .map(it -> new WitnessRecord.Eviction(own.cluster(), it))
              .toList();
      if (!evictions.isEmpty()
          && theirs.replaceWith(theirs.record().withEvictions(evictions), scheduler).isEmpty()) {
        return false;
      }
    }
    return own.recordsOfKin().stream()
        .allMatch(it -> it.replaceWith(it.record(), scheduler).isPresent());
  }

  /**
   * Stops for the new resumes that must evict another cluster. While their evictions keep failing,
   * no dictionary's loads are confirmed.
   */
  public List<Closure> stopsOfResumesIn(WitnessEntry next) {
    return takeovers(next).stream()
        .filter(copy -> isFounded())
        .flatMap(
            copy ->
                strangers.records().stream()
                    .filter(theirs -> hasCopyOf(theirs, copy.origin()))
                    .limit(1)
                    // The catalog takes no stop for a code that it has been resumed after.
                    .map(it -> new Closure(copy.dictionary(), tooBusy(it), copy.head().size() + 1)))
        .map(it -> it.withRival(true))
        .toList();
  }

  private static String tooBusy(ClusterRecord theirs) {
    return "Another cluster has this dictionary too, and commits too often for this one to take it over (see %s in the witness). Drop the dictionary there, or pause that cluster's loads, and resume it again."
        .formatted(theirs.name());
  }

  /** A dropped copy gives codes again only after a resume, whose own claim then meets this one. */
  private static boolean hasCopyOf(ClusterRecord theirs, long origin) {
    return WitnessFiles.reachedIn(List.of(theirs.record().entryWithClaim())).stream()
        .anyMatch(it -> it.origin() == origin && !it.isDropped());
  }

  /**
   * Comes before a resume commits, since from then on all loads wait for its evictions. It rewrites
   * each rival's record as it is, which shows that there is time for that between the rival's
   * writes.
   */
  public void requireRivalsEvictable(long origin) {
    for (ClusterRecord theirs : strangers.records()) {
      Deadline deadline = new Deadline(scheduler, TO_TRY_A_RIVAL);
      while (hasCopyOf(theirs, origin) && !isRewritten(theirs.readAgain())) {
        if (deadline.passed()) {
          throw PermacodeException.invalid(tooBusy(theirs));
        }
      }
    }
  }

  /** One that has gone or is damaged must stay so, and is judged when the claim is made. */
  private boolean isRewritten(ClusterRecord theirs) {
    return !theirs.exists()
        || theirs.isDamaged()
        || theirs.replaceWith(theirs.record(), scheduler).isPresent();
  }

  private static Stream<Reached> sharedWith(WitnessEntry theirs, List<Reached> taken) {
    Set<Long> origins =
        WitnessFiles.reachedIn(List.of(theirs)).stream()
            .map(Reached::origin)
            .collect(Collectors.toSet());
    return taken.stream().filter(it -> origins.contains(it.origin()));
  }
}
