package dev.permacode.server.witness;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.records.Closure;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.records.WitnessRecord;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.catalog.Reach;
import dev.permacode.server.witness.WitnessFiles.Contents;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The dictionaries in other clusters that have the origin of one of this catalog's: its original,
 * or a restore of its backup. All go on from the same codes, so only one may take loads. A resume
 * takes it over by an {@linkplain OwnerFiles owner file}, and evicts the others: see {@link
 * Claims}.
 */
public final class Rivals {
  /**
   * @param confirmed the newest version of the catalog's that surely came before the rival's
   * @param turn the number of the catalog's last resume
   * @param isUntold whether the rival's record has lost its takeover, or is gone. Only its eviction
   *     then tells of it, which has none of its later codes.
   * @param isStopped whether the catalog's is
   */
  private record Rival(
      DictionarySpec spec,
      Lineage own,
      Head confirmed,
      long turn,
      String file,
      Reached theirs,
      boolean isUntold,
      boolean isStopped) {
    long size() {
      return theirs.head().size();
    }

    /** One that is behind has no code that is yet to be given here, and stops itself. */
    boolean hasTakenOver() {
      return own.isResumedAfter(size())
          ? winsATie()
          : size() > confirmed.size() || (size() == confirmed.size() && isResumedApart());
    }

    /** Of two that were resumed after one code, the later goes on. */
    private boolean winsATie() {
      return !own.isResumedAfter(size() + 1)
          && confirmed.size() <= size()
          && isResumedApart()
          && theirs.turn() >= turn;
    }

    private boolean isResumedApart() {
      return !theirs.isDropped() && Standing.isResumedApart(theirs, own);
    }

    /** A resume that is not yet confirmed may have lifted its stop just as the rival went on. */
    Optional<Closure> stop() {
      return hasTakenOver()
          ? Optional.of(stopForItsTakeover())
          : fork()
              .filter(_ -> !isStopped)
              .map(it -> new Closure(spec.id(), it.advice(), own.head().size() + 1))
              .map(it -> it.breakingATie(true).withRival(true));
    }

    private Closure stopForItsTakeover() {
      // The catalog takes no stop for a code that it has been resumed after.
      boolean isTie = own.isResumedAfter(size());
      return new Closure(
              spec.id(),
              "Another cluster has gone on with the same dictionary, as '%s', up to code %d (see %s in the witness). Only one of the two can take loads, so a resume here stops that one."
                      .formatted(theirs.name(), size(), file)
                  + (isUntold ? " Its record is lost, so it may have given higher codes too." : "")
                  + (isTie ? " Both were resumed after that code, so it needs a higher one." : ""),
              isTie ? size() + 1 : size())
          .breakingATie(isTie)
          .withRival(true);
    }

    /** A resume that was stopped before it was confirmed may never have evicted the rival. */
    private boolean hasFailedToTakeBack() {
      return isStopped
          && own.resumptions().stream().anyMatch(it -> it.version() > confirmed.version());
    }

    /** A drop frees no code, so a dropped rival counts like any other. */
    Optional<Fork> fork() {
      boolean hasTheCode = own.firstInUseAbove(confirmed.size()) <= size();
      return hasTheCode || hasTakenOver() || hasFailedToTakeBack()
          ? forkAfter(confirmed, spec, own, hasTheCode || isUntold)
          : Optional.empty();
    }
  }

  /** Nothing, unless a code in use follows the confirmed ones. */
  private static Optional<Fork> forkAfter(
      Head confirmed, DictionarySpec spec, Lineage own, boolean isFinal) {
    long code = own.firstInUseAbove(confirmed.size());
    return code <= own.head().size()
        ? Optional.of(Fork.withRival(spec.name(), confirmed.version(), code, isFinal))
        : Optional.empty();
  }

  private final Catalog catalog;
  private final Contents own;
  private final WitnessFiles.Strangers found;
  private final SortedMap<String, WitnessEntry> strangers;

  /** An eviction stands in for a record that can't be read, or has lost that takeover. */
  public Rivals(Catalog catalog, Contents own, WitnessFiles.Strangers found) {
    this.catalog = catalog;
    this.own = own;
    this.found = found;
    this.strangers = new TreeMap<>(found.entries());
    Stream.concat(Stream.of(own.record()), own.recordsOfKin().stream())
        .flatMap(it -> it.record().evictions().stream())
        .filter(it -> !isToldOf(it, found))
        .collect(
            Collectors.groupingBy(
                it -> ClusterRecord.nameOf(it.cluster()),
                Collectors.mapping(WitnessRecord.Eviction::copy, Collectors.toList())))
        .forEach(
            (file, copies) ->
                strangers.put(file, new WitnessEntry(copies, reachedIn(file, found), new long[0])));
  }

  private static List<Reached> reachedIn(String file, WitnessFiles.Strangers found) {
    WitnessEntry entry = found.entries().get(file);
    return entry == null ? List.of() : WitnessFiles.reachedIn(List.of(entry));
  }

  private static boolean isToldOf(WitnessRecord.Eviction eviction, WitnessFiles.Strangers found) {
    return reachedIn(ClusterRecord.nameOf(eviction.cluster()), found).stream()
        .anyMatch(it -> it.dictionary() == eviction.copy().dictionary() && !it.isFreshRestore());
  }

  /** A restore that has yet to be resumed gives no codes, and its resume answers for the rest. */
  private static Map<Long, DictionarySpec> byOrigin(Catalog catalog) {
    synchronized (catalog) {
      return catalog.topology().layouts().stream()
          .map(Layout::spec)
          .filter(it -> !catalog.state(it.id()).isUnresumedRestore())
          .collect(Collectors.toMap(DictionarySpec::origin, it -> it));
    }
  }

  /** For each dictionary that has to give way, unless it has stopped for those codes already. */
  public List<Closure> newStops() {
    return all().stream()
        .flatMap(it -> it.stop().stream())
        .filter(
            stop ->
                catalog
                    .state(stop.dictionary())
                    .closure()
                    .filter(it -> it.covers(stop) && it.hasRival())
                    .isEmpty())
        .toList();
  }

  /** The records of those that have taken over. A resume answers for their rules and erasures. */
  public List<Reached> successors() {
    return all().stream().filter(Rival::hasTakenOver).map(Rival::theirs).toList();
  }

  /** By dictionary, where it has committed codes that must not be confirmed. */
  public Map<Long, Fork> forks() {
    Map<Long, Fork> forks = new LinkedHashMap<>();
    for (Rival rival : all()) {
      rival.fork().ifPresent(fork -> forks.merge(rival.spec().id(), fork, Fork::orWorse));
    }
    // This may be another witness than the one that told of the rival, which may have gone on.
    for (DictionarySpec spec : byOrigin(catalog).values()) {
      long id = spec.id();
      if (!forks.containsKey(id)
          && catalog.state(id).closure().filter(Closure::hasRival).isPresent()) {
        forkAfter(confirmed(id), spec, catalog.lineage(id), true)
            .ifPresent(fork -> forks.put(id, fork));
      }
    }
    return forks;
  }

  /** The number of the resume that has these ids last, if the record has it or claims it. */
  OptionalLong turnOf(long dictionary, long[] resumptions) {
    return Stream.concat(
            own.reached().stream(),
            own.record().record().claim().stream().flatMap(it -> it.dictionaries().stream()))
        .filter(it -> it.dictionary() == dictionary && Arrays.equals(it.resumptions(), resumptions))
        .mapToLong(Reached::turn)
        .max();
  }

  /** The highest of any copy, which an earlier release may have given with no owner file. */
  long highestTurnOf(long origin) {
    return Stream.concat(
            own.reachedWithKin().stream(), WitnessFiles.reachedIn(strangers.values()).stream())
        .filter(it -> it.origin() == origin)
        .mapToLong(Reached::turn)
        .max()
        .orElse(0);
  }

  private List<Rival> all() {
    List<Rival> all = new ArrayList<>();
    if (strangers.isEmpty()) {
      return all;
    }
    Map<Long, DictionarySpec> byOrigin = new TreeMap<>(byOrigin(catalog));
    byOrigin
        .keySet()
        .retainAll(
            WitnessFiles.reachedIn(strangers.values()).stream()
                .map(Reached::origin)
                .collect(Collectors.toSet()));
    // Outside the monitor, since it may read a sealed file.
    Map<Long, Head> confirmed = new TreeMap<>();
    byOrigin.forEach((origin, spec) -> confirmed.put(origin, confirmed(spec.id())));
    synchronized (catalog) {
      byOrigin.values().removeIf(it -> !catalog.has(it.id()));
      strangers.forEach(
          (file, entry) -> {
            for (Reached theirs : WitnessFiles.reachedIn(List.of(entry))) {
              DictionarySpec spec = byOrigin.get(theirs.origin());
              if (spec != null && hasGoneItsOwnWay(theirs, spec.id()) && !isDroppedSince(theirs)) {
                Lineage lineage = catalog.lineage(spec.id());
                // A resume that has no number yet will come after all that there are.
                long turn = turnOf(spec.id(), Reach.resumptionsOf(lineage)).orElse(Long.MAX_VALUE);
                boolean isUntold =
                    !found.unread().containsKey(file) && !reachedIn(file, found).contains(theirs);
                boolean isStopped = catalog.state(spec.id()).isStopped();
                all.add(
                    new Rival(
                        spec,
                        lineage,
                        Objects.requireNonNull(confirmed.get(spec.origin())),
                        turn,
                        file,
                        theirs,
                        isUntold,
                        isStopped));
              }
            }
          });
    }
    return all;
  }

  /** A claim of a drop stands beside the entry that it replaces. */
  private boolean isDroppedSince(Reached theirs) {
    return !theirs.isDropped()
        && WitnessFiles.reachedIn(strangers.values()).stream()
            .anyMatch(
                it ->
                    it.isDropped()
                        && it.dictionary() == theirs.dictionary()
                        && it.head().equals(theirs.head()));
  }

  private boolean hasGoneItsOwnWay(Reached theirs, long dictionary) {
    return theirs.dictionary() != dictionary
        && !theirs.isFreshRestore()
        && theirs.head().version() > 0
        && !catalog.lineage(dictionary).contains(theirs.head().toHead());
  }

  /**
   * Of format 5's entries only the oldest is safe, since a newer one may be that of a leader who
   * died before it could see the rival's. A new witness has none, and the catalog's note counts.
   */
  private Head confirmed(long dictionary) {
    Comparator<Head> byVersion = Comparator.comparingLong(Head::version);
    return headsOf(dictionary, own.reached())
        .min(byVersion)
        .or(() -> headsOf(dictionary, own.reachedWithKin()).max(byVersion))
        .orElseGet(() -> catalog.confirmedHead(dictionary));
  }

  private Stream<Head> headsOf(long dictionary, List<Reached> records) {
    return records.stream()
        .filter(it -> it.dictionary() == dictionary)
        .map(it -> it.head().toHead())
        .filter(catalog.lineage(dictionary)::contains);
  }
}
