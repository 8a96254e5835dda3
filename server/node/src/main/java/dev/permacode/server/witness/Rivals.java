package dev.permacode.server.witness;

import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.records.Closure;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.witness.WitnessFiles.Contents;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The dictionaries in other clusters that have the origin of one of this catalog's: its original,
 * or a restore of its backup. All go on from the same codes, so only one may take loads.
 */
public final class Rivals {
  /**
   * @param confirmed the newest version of the catalog's that surely came before the rival's
   * @param turn of the catalog's last resume
   */
  private record Rival(
      DictionarySpec spec, Lineage own, Head confirmed, long turn, String file, Reached theirs) {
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
          && theirs.turn() > turn;
    }

    private boolean isResumedApart() {
      return !theirs.isDropped() && Standing.isResumedApart(theirs, own);
    }

    Closure stop() {
      // The catalog takes no stop for a code that it has been resumed after.
      boolean isTie = own.isResumedAfter(size());
      return new Closure(
          spec.id(),
          "Another cluster has gone on with the same dictionary, as '%s', up to code %d (see %s in the witness). Only one of the two can take loads, so a resume here stops that one."
                  .formatted(theirs.name(), size(), file)
              + (isTie ? " Both were resumed after that code, so it needs a higher one." : ""),
          isTie ? size() + 1 : size());
    }

    Optional<Fork> fork() {
      long code = own.firstInUseAbove(confirmed.size());
      boolean isFinal = code <= size() && !theirs.isDropped();
      return code <= own.head().size() && (isFinal || hasTakenOver())
          ? Optional.of(Fork.withRival(spec.name(), confirmed.version(), code, file, isFinal))
          : Optional.empty();
    }
  }

  private final Catalog catalog;
  private final Contents own;
  private final Contents listed;
  private final SortedMap<String, WitnessEntry> strangers;

  /** {@code own} is what the witness had before this round's write. */
  public Rivals(Catalog catalog, WitnessFiles files, Contents own, Contents listed) {
    this.catalog = catalog;
    this.own = own;
    this.listed = listed;
    Set<Long> origins = byOrigin(catalog).keySet();
    this.strangers = files.readStrangers(listed, origins);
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

  /**
   * Tells the others whose entries they must not miss. Returns whether a flag is new, and so the
   * round must begin again: a rival can hide from one more read, but flags itself as it does.
   */
  public boolean flagIn(WitnessFiles files) {
    return files.flag(
        listed,
        byOrigin(catalog).values().stream()
            .filter(this::isContested)
            .map(DictionarySpec::origin)
            .collect(Collectors.toSet()));
  }

  /** An original that is ahead counts too, since its restore must read that to stop itself. */
  private boolean isContested(DictionarySpec spec) {
    return spec.isRestored()
        || !listed.contestants(Set.of(spec.origin())).isEmpty()
        || WitnessFiles.reachedIn(strangers.values()).stream()
            .anyMatch(it -> it.origin() == spec.origin() && it.dictionary() != spec.id());
  }

  /** For each dictionary that has to give way, unless it has stopped for those codes already. */
  public List<Closure> newStops() {
    return all().stream()
        .filter(Rival::hasTakenOver)
        .map(Rival::stop)
        .filter(
            stop ->
                catalog
                    .state(stop.dictionary())
                    .closure()
                    .filter(it -> it.highestCode() >= stop.highestCode())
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
    return forks;
  }

  public Reached withItsTurn(Reached record) {
    return record.withTurn(turnOf(record.dictionary(), record.origin(), record.resumptions()));
  }

  /** A resume comes after those that the witness has when it is first written there. */
  private long turnOf(long dictionary, long origin, long[] resumptions) {
    return own.reached().stream()
        .filter(it -> it.dictionary() == dictionary && Arrays.equals(it.resumptions(), resumptions))
        .mapToLong(Reached::turn)
        .max()
        .orElseGet(
            () ->
                WitnessFiles.reachedIn(strangers.values()).stream()
                    .filter(it -> it.origin() == origin && !it.isFreshRestore())
                    .mapToLong(it -> it.turn() + 1)
                    .max()
                    .orElse(0));
  }

  private List<Rival> all() {
    List<Rival> all = new ArrayList<>();
    if (strangers.isEmpty()) {
      return all;
    }
    synchronized (catalog) {
      Map<Long, DictionarySpec> byOrigin = byOrigin(catalog);
      strangers.forEach(
          (file, entry) -> {
            for (Reached theirs : WitnessFiles.reachedIn(List.of(entry))) {
              DictionarySpec spec = byOrigin.get(theirs.origin());
              if (spec != null && hasGoneItsOwnWay(theirs, spec.id()) && !isDroppedSince(theirs)) {
                Lineage lineage = catalog.lineage(spec.id());
                long turn = turnOf(spec.id(), spec.origin(), Standing.resumptionsOf(lineage));
                all.add(new Rival(spec, lineage, confirmed(spec.id()), turn, file, theirs));
              }
            }
          });
    }
    return all;
  }

  /** A drop is confirmed before the entry that it replaces is deleted. */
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
   * An entry stays until a later round has succeeded. So the oldest is safe, while a newer one may
   * be that of a leader who died before it could see the rival's.
   */
  private Head confirmed(long dictionary) {
    Comparator<Head> byVersion = Comparator.comparingLong(Head::version);
    return headsOf(dictionary, own.reached())
        .min(byVersion)
        .or(() -> headsOf(dictionary, own.reachedWithKin()).max(byVersion))
        .orElse(catalog.head(dictionary));
  }

  private Stream<Head> headsOf(long dictionary, List<Reached> records) {
    return records.stream()
        .filter(it -> it.dictionary() == dictionary)
        .map(it -> it.head().toHead())
        .filter(catalog.lineage(dictionary)::contains);
  }
}
