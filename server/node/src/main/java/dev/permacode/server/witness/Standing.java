package dev.permacode.server.witness;

import dev.permacode.core.Digests;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.records.WitnessEntry.Era;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.catalog.Reach;
import dev.permacode.server.catalog.VersionSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** How far a catalog is, in the witness's terms, and whether it has what the witness tells of. */
public final class Standing {
  private final Catalog catalog;

  public Standing(Catalog catalog) {
    this.catalog = catalog;
  }

  public List<Reached> ofAll() {
    return toReplace(List.of());
  }

  /** The records that take the place of these. */
  public List<Reached> toReplace(List<Reached> seen) {
    Map<Long, List<Reached>> byId =
        seen.stream().collect(Collectors.groupingBy(Reached::dictionary));
    synchronized (catalog) {
      return catalog.topology().layouts().stream()
          .map(it -> of(it, byId.getOrDefault(it.spec().id(), List.of())))
          .toList();
    }
  }

  public Reached of(long dictionary) {
    synchronized (catalog) {
      // The catalog's own words for a dictionary that it lacks.
      catalog.head(dictionary);
      return of(catalog.topology().layout(dictionary), List.of());
    }
  }

  private Reached of(Layout layout, List<Reached> seen) {
    long id = layout.spec().id();
    Reached own = Reach.of(catalog, layout.spec(), catalog.lineage(id));
    return own.withEras(VersionSet.of(own.eras()).addAll(erasToInherit(id, seen)).eras());
  }

  /**
   * So that the folders of a history that was given up can still be put back. Of two records that
   * know nothing of each other, either may never have been confirmed, and so neither is inherited.
   */
  private List<Era> erasToInherit(long dictionary, List<Reached> seen) {
    for (Reached each : seen) {
      VersionSet versions = VersionSet.of(each.eras());
      if (seen.stream().allMatch(other -> versions.contains(other.head().toHead()))
          && (isPartOf(each, dictionary) || isGivenUp(each))) {
        return each.eras();
      }
    }
    return List.of();
  }

  private boolean isPartOf(Reached seen, long dictionary) {
    return seen.dictionary() == dictionary && catalog.recalls(dictionary, seen.head().toHead());
  }

  /**
   * Of what was seen, the furthest in each dictionary that is part of the catalog's history. A
   * forked dictionary has none: its own entry may be one that was never confirmed.
   */
  public Map<Long, Reached> furthestHeld(List<Reached> seen) {
    Map<Long, Reached> furthest = new LinkedHashMap<>();
    for (Reached each : seen) {
      if (isPartOf(each, each.dictionary())) {
        furthest.merge(each.dictionary(), each, (one, other) -> one.isAsFarAs(other) ? one : other);
      }
    }
    furthest.keySet().removeAll(forks(seen).keySet());
    return furthest;
  }

  /** By dictionary, the catalog's last version that was seen. It may be behind what was. */
  public Map<Long, Long> lastSeen(List<Reached> seen) {
    Map<Long, Long> last = new LinkedHashMap<>();
    for (Reached each : seen) {
      if (catalog.has(each.dictionary())) {
        VersionSet own = VersionSet.of(catalog.lineage(each.dictionary()));
        last.merge(each.dictionary(), own.lastSharedWith(VersionSet.of(each.eras())), Math::max);
      }
    }
    forks(seen)
        .forEach((id, fork) -> last.computeIfPresent(id, (_, it) -> Math.min(it, fork.version())));
    return last;
  }

  /**
   * By dictionary, the first of the catalog's versions in whose place another history has a resume.
   */
  public Map<Long, Long> firstOverruled(List<Reached> seen) {
    Map<Long, Long> first = new LinkedHashMap<>();
    for (Reached each : seen) {
      if (catalog.has(each.dictionary()) && lacks(each)) {
        resumesLacked(each).min().ifPresent(it -> first.merge(each.dictionary(), it, Math::min));
      }
    }
    return first;
  }

  /** Their versions, up to the catalog's head. A record has only a digest of each with its era. */
  private LongStream resumesLacked(Reached seen) {
    Lineage lineage = catalog.lineage(seen.dictionary());
    Set<Long> lacked =
        Arrays.stream(seen.resumptions()).boxed().collect(Collectors.toCollection(TreeSet::new));
    Arrays.stream(Reach.resumptionsOf(lineage)).forEach(lacked::remove);
    return seen.eras().stream()
        .filter(
            era ->
                !lacked.isEmpty() && lineage.eras().stream().noneMatch(own -> own.id() == era.id()))
        .flatMapToLong(
            era ->
                LongStream.rangeClosed(1, Math.min(era.lastVersion(), lineage.head().version()))
                    .filter(it -> lacked.contains(Digests.fold(it, era.id()))));
  }

  /** Of all that the witness has, with the entry of any relative that has gone the other way. */
  public Map<Long, Fork> forks(WitnessFiles.Contents contents) {
    Map<Long, Fork> forks = forks(contents.reachedWithKin());
    if (!forks.isEmpty()) {
      contents
          .kin()
          .forEach(
              (name, entry) ->
                  forks(entry.dictionaries())
                      .keySet()
                      .forEach(id -> forks.computeIfPresent(id, (_, fork) -> fork.toldBy(name))));
    }
    return forks;
  }

  /** The earliest fork of each dictionary that has one. */
  Map<Long, Fork> forks(List<Reached> seen) {
    Map<Long, Fork> forks = new LinkedHashMap<>();
    for (Reached each : seen) {
      for (long heir : heirsOf(each)) {
        forkFrom(each, heir, heir == each.dictionary() ? List.of(each) : seen)
            .ifPresent(fork -> forks.merge(heir, fork, Fork::orWorse));
      }
    }
    return forks;
  }

  /**
   * Each of the heir's codes up to the record's highest must be from a version that its records
   * among these know.
   */
  private Optional<Fork> forkFrom(Reached seen, long heir, List<Reached> records) {
    Head theirs = seen.head().toHead();
    Lineage own = catalog.lineage(heir);
    if (theirs.version() == 0 || isPartOf(seen, heir)) {
      return Optional.empty();
    }
    VersionSet known =
        VersionSet.of(
            records.stream()
                .filter(it -> it.dictionary() == heir)
                .flatMap(it -> it.eras().stream())
                .toList());
    VersionSet held = VersionSet.of(own);
    if (heir == seen.dictionary() && held.contains(theirs)) {
      // They part within an era: under format 1, or from an image of a leader's memory.
      known.removeEra(theirs.era());
    }
    long shared = held.lastSharedWith(known);
    long code = own.firstInUseAbove(catalog.head(heir, shared).size());
    return code <= Math.min(own.head().size(), theirs.size())
        ? Optional.of(Fork.of(seen.name(), shared, code))
        : Optional.empty();
  }

  /** Whether the records reach these, in every dictionary that takes loads. */
  public boolean reach(Map<Long, Reached> records, List<Reached> wanted) {
    return wanted.stream()
        .filter(each -> catalog.has(each.dictionary()))
        .filter(each -> !catalog.state(each.dictionary()).isStopped())
        .allMatch(
            each -> {
              Reached record = records.get(each.dictionary());
              return record != null && record.isAsFarAs(each);
            });
  }

  /** The dictionaries that would give the codes again: that very one, and one that has its name. */
  public long[] heirsOf(Reached seen) {
    return LongStream.concat(
            LongStream.of(seen.dictionary()).filter(catalog::has), namesakeOf(seen))
        .toArray();
  }

  /**
   * One that was restored from its backup takes no loads before a resume above those codes anyway.
   */
  private LongStream namesakeOf(Reached seen) {
    return isNameLost(seen)
        ? catalog.layout(seen.name()).stream()
            .filter(it -> it.spec().origin() != seen.origin())
            .mapToLong(it -> it.spec().id())
        : LongStream.empty();
  }

  /** Whether the catalog doesn't know that it had this name, and so can't know it to be free. */
  private boolean isNameLost(Reached seen) {
    synchronized (catalog) {
      if (seen.isDropped() || !catalog.has(seen.dictionary())) {
        return !seen.isDropped() && !isDropped(seen);
      }
      DictionarySpec own = catalog.topology().layout(seen.dictionary()).spec();
      return !seen.name().equals(own.name())
          && own.formerNames().stream().skip(seen.renames()).noneMatch(seen.name()::equals);
    }
  }

  static boolean isResumedApart(Reached seen, Lineage own) {
    long[] known = Reach.resumptionsOf(own);
    return Arrays.stream(seen.resumptions())
        .anyMatch(id -> Arrays.stream(known).noneMatch(it -> it == id));
  }

  /**
   * A history that was resumed without the catalog's rename went on under the old name, so that
   * rename has not freed it.
   */
  public Reached withItsClaim(Reached seen) {
    synchronized (catalog) {
      if (!catalog.has(seen.dictionary())
          || !isResumedApart(seen, catalog.lineage(seen.dictionary()))) {
        return seen;
      }
      List<String> former = catalog.topology().layout(seen.dictionary()).spec().formerNames();
      return seen.withRenames(Math.max(seen.renames(), former.lastIndexOf(seen.name()) + 1));
    }
  }

  /** Whether these records have a resume by which the catalog gave that history up. */
  public boolean isAnsweredIn(List<Reached> records, Reached seen) {
    long id = seen.dictionary();
    synchronized (catalog) {
      if (!catalog.has(id)) {
        return false;
      }
      Lineage own = catalog.lineage(id);
      return own.resumptions().stream()
          .filter(it -> it.size() >= seen.head().size())
          .mapToLong(it -> Reach.idOf(it, own))
          .filter(resume -> !hasResume(seen, resume))
          .anyMatch(
              resume ->
                  records.stream().anyMatch(it -> it.dictionary() == id && hasResume(it, resume)));
    }
  }

  private static boolean hasResume(Reached seen, long id) {
    return Arrays.stream(seen.resumptions()).anyMatch(it -> it == id);
  }

  /** Whether its name is lost, and no dictionary of that name has gone on above its codes. */
  public boolean claimsName(Reached seen) {
    return isNameLost(seen)
        && namesakeOf(seen)
            .noneMatch(
                heir ->
                    (seen.head().version() == 0 && !seen.isMovingIn())
                        || catalog.lineage(heir).isResumedAfter(seen.head().size()));
  }

  /**
   * The highest code of any record of its identity or name that is no part of its history, or 0.
   */
  public long highestLostCode(DictionarySpec spec, List<Reached> seen) {
    return seen.stream()
        .filter(
            it ->
                it.origin() == spec.origin()
                    || Arrays.stream(heirsOf(it)).anyMatch(heir -> heir == spec.id()))
        .filter(it -> !catalog.knows(spec.id(), it.head().toHead()))
        .mapToLong(it -> it.head().size())
        .max()
        .orElse(0);
  }

  /**
   * The catalog's other dictionaries of its identity that could give its codes again. Even its drop
   * frees none. A fresh restore is left to its resume.
   */
  public long[] relativesOutrunBy(Reached seen) {
    synchronized (catalog) {
      if (catalog.has(seen.dictionary()) || seen.head().version() == 0) {
        return new long[0];
      }
      return catalog.topology().layouts().stream()
          .filter(it -> it.spec().origin() == seen.origin())
          .mapToLong(it -> it.spec().id())
          .filter(it -> !catalog.state(it).isUnresumedRestore())
          .filter(it -> !catalog.lineage(it).accountsFor(seen.head().toHead()))
          .toArray();
    }
  }

  /**
   * Whether it is of a takeover that the catalog has lost, and has yet to make again. Other
   * clusters pass over a fresh restore, so only this record keeps them from giving those codes.
   */
  public boolean isLostTakeover(Reached seen) {
    synchronized (catalog) {
      return !seen.isFreshRestore()
          && catalog.has(seen.dictionary())
          && catalog.state(seen.dictionary()).isUnresumedRestore()
          && !isPartOf(seen, seen.dictionary());
    }
  }

  /** Whether it has gone on an operator's word. */
  public boolean isDropped(Reached seen) {
    return !catalog.has(seen.dictionary())
        && (seen.isDropped()
            || catalog.topology().isDropped(seen.dictionary(), seen.head().toHead()));
  }

  /** Whether the catalog lacks some of it, and no operator has given that up. */
  public boolean lacks(Reached seen) {
    if (!catalog.has(seen.dictionary())) {
      return claimsName(seen);
    }
    return catalog.lacksRule(seen.dictionary(), seen.rule().toAlteredRule())
        || !((isPartOf(seen, seen.dictionary()) && !lacksNewName(seen) && !lacksHold(seen))
            || isGivenUp(seen));
  }

  /** For a dictionary that the catalog has: whether it lacks its rename or its drop. */
  public boolean lacksNewName(Reached seen) {
    return seen.isDropped() || isNameLost(seen);
  }

  /** The same for its hold, unless a resume has ended that, or given its history up. */
  public boolean lacksHold(Reached seen) {
    long id = seen.dictionary();
    if (!seen.isHeld() || catalog.state(id).isHeld()) {
      return false;
    }
    return isPartOf(seen, id)
        ? catalog.lineage(id).resumptions().stream()
            .noneMatch(it -> it.version() > seen.head().version())
        : !isGivenUp(seen);
  }

  /** By a resume that came after the two histories had parted, and left no code to both. */
  private boolean isGivenUp(Reached seen) {
    Lineage lineage = catalog.lineage(seen.dictionary());
    long[] own = Reach.resumptionsOf(lineage);
    return lineage.isResumedAfter(seen.head().size())
        && Arrays.stream(seen.resumptions()).noneMatch(id -> id == own[own.length - 1])
        && forkFrom(seen, seen.dictionary(), List.of(seen)).isEmpty();
  }
}
