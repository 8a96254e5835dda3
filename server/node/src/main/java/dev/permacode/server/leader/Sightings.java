package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.AlteredRule;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.core.protocol.Milestone;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Reply.Sighting;
import dev.permacode.records.Closure;
import dev.permacode.records.Command;
import dev.permacode.records.StoredAlteredRule;
import dev.permacode.server.catalog.Catalog;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Judges what nodes have seen and the catalog lacks. The first sign that the catalog is an old one
 * closes every dictionary. A lost version closes its own until an operator has given it up; the
 * nodes are then told to forget it.
 */
final class Sightings {
  private static final System.Logger LOG = System.getLogger(Sightings.class.getName());

  final Milestones milestones;
  private final Office office;
  private final Catalog catalog;

  /** By node. All have been judged after a barrier, so none is merely news to this leader. */
  private final Map<Integer, List<Sighting>> lost = new ConcurrentSkipListMap<>();

  Sightings(Office office) {
    this.office = office;
    this.catalog = office.catalog;
    this.milestones = new Milestones(office);
  }

  void hear(int node, Reply.Health health) {
    try {
      List<Sighting> unknown = lostOf(node, health.sightings());
      Milestone seen = health.testimony().milestone();
      boolean isOld =
          milestones.isLost(node, seen)
              || (unknown.stream().anyMatch(this::isNews) && !milestones.isResumedSince(seen));
      String who = catalog.topology().member(node).toString();
      record(who, isOld, unknown);
      if (!milestones.isHeld(seen)) {
        hearRules(who, seen.rules());
        seen.erasures().forEach(this::hearErasure);
      }
      lost.compute(node, (_, _) -> unknown.isEmpty() ? null : unknown);
    } catch (PermacodeException e) {
      // Unable to tell, or to record it: either way this leader must not commit.
      office.leave();
    }
  }

  /**
   * A folder whose id a restored catalog has given to another is refused, but may be the last to
   * know of lost versions.
   */
  void hearRefused(Address address, List<Sighting> seen) {
    office.barrier();
    List<Sighting> unknown = unknown(seen);
    record("the folder at " + address, unknown.stream().anyMatch(this::isNews), unknown);
  }

  /** Takes the rules of a history that the log lacks, and closes each dictionary that lost one. */
  void hearRules(String who, List<AlteredRule> seen) {
    if (seen.stream().noneMatch(catalog::isNews)) {
      return;
    }
    // It may only have been set since this leader last looked.
    office.barrier();
    for (AlteredRule rule : seen.stream().filter(catalog::isNews).toList()) {
      String evidence = "The catalog has lost an alter that %s has seen.".formatted(who);
      LOG.log(Level.ERROR, evidence);
      office.propose(new Command.RuleLost(StoredAlteredRule.of(rule), evidence));
    }
  }

  /** Notes one that a stopped dictionary lacks, since whoever told of it may go away. */
  private void hearErasure(Milestone.LastErasure seen) {
    long id = seen.dictionary();
    boolean isNews;
    synchronized (catalog) {
      isNews =
          catalog.state(id).isStopped()
              && !catalog.erasureLists(id).contains(seen.list())
              && !catalog.lackedLists(id).contains(seen.list());
    }
    if (isNews) {
      office.propose(new Command.NoteLists(id, new long[] {seen.list()}, new long[0]));
    }
  }

  private void record(String who, boolean isOld, List<Sighting> unknown) {
    if ((isOld || unknown.stream().anyMatch(this::followsTheLastResume)) && catalog.isAnyOpen()) {
      String evidence =
          "The catalog has lost committed history: %s has seen a load, an alter, an erasure, an import or a move of replicas that it lacks."
              .formatted(who);
      LOG.log(Level.ERROR, evidence);
      office.propose(new Command.Halt(evidence));
    }
    List<Closure> news =
        unknown.stream().filter(this::isNews).map(version -> closure(who, version)).toList();
    if (!news.isEmpty()) {
      news.forEach(closure -> LOG.log(Level.ERROR, closure.evidence()));
      office.propose(new Command.Close(news));
    }
  }

  /** A version that is news may only have been committed since this leader last looked. */
  private List<Sighting> lostOf(int node, List<Sighting> seen) {
    List<Sighting> suspects = unknown(seen);
    if (lost.getOrDefault(node, List.of()).containsAll(suspects)) {
      return suspects;
    }
    office.barrier();
    return unknown(suspects);
  }

  private List<Sighting> unknown(List<Sighting> seen) {
    return seen.stream()
        .filter(each -> !catalog.recalls(each.dictionary(), each.head()))
        .filter(each -> !catalog.topology().isDropped(each.dictionary(), each.head()))
        .toList();
  }

  private boolean isNews(Sighting version) {
    return catalog.has(version.dictionary())
        && !isAbandoned(version)
        && catalog
            .state(version.dictionary())
            .closure()
            .filter(closure -> closure.highestGiven() >= version.head().size())
            .isEmpty();
  }

  /**
   * Whether an open dictionary has lost it since, so that the resume has not given it up, though it
   * has no higher code. Only its era can show that. This leader's own has lost nothing.
   */
  private boolean followsTheLastResume(Sighting lost) {
    long id = lost.dictionary();
    if (!isAbandoned(lost) || catalog.state(id).isStopped() || lost.head().era() == office.era) {
      return false;
    }
    Lineage own = catalog.lineage(id);
    long resume = own.resumptions().getLast().version();
    return lost.head().version() > resume
        && own.eras().stream()
            .dropWhile(it -> it.id() != own.eraOf(resume))
            .anyMatch(it -> it.id() == lost.head().era());
  }

  private static Closure closure(String who, Sighting version) {
    long size = version.head().size();
    String evidence =
        "The catalog has lost committed history: %s has seen a version %d, with codes up to %d."
            .formatted(who, version.head().version(), size);
    return new Closure(version.dictionary(), evidence, size);
  }

  private boolean isAbandoned(Sighting version) {
    return catalog.has(version.dictionary())
        && catalog.lineage(version.dictionary()).isResumedAfter(version.head().size());
  }

  List<Sighting> abandoned() {
    return lost.values().stream()
        .flatMap(List::stream)
        .distinct()
        .filter(this::isAbandoned)
        // A catalog that is stopped may be put aside, along with the word that gave them up.
        .filter(version -> !catalog.state(version.dictionary()).isStopped())
        .toList();
  }

  /** The highest code of any version that a node still has, and the catalog lacks. */
  long highestLostCode(long dictionary) {
    return lost.values().stream()
        .flatMap(List::stream)
        .filter(version -> version.dictionary() == dictionary)
        .mapToLong(version -> version.head().size())
        .max()
        .orElse(0);
  }

  /** Refuses if a node has seen a lost change that made no version of a known dictionary. */
  void refuseIfChangesAreLost() {
    List<String> signs = new ArrayList<>(lostDictionaries());
    for (int node : milestones.nodesThatSawALoss()) {
      signs.add(
          "Something is lost: %s has seen an alter, an erasure, an import, a new dictionary or a move of replicas that the catalog lacks.%s Failing that, resume each dictionary with --after."
              .formatted(catalog.topology().member(node), catalog.adviceOnGoingBack()));
    }
    if (!signs.isEmpty()) {
      throw PermacodeException.invalid(signs.getFirst());
    }
  }

  /** A dictionary that the catalog has lost whole can't be closed, nor get more codes. */
  List<String> lostDictionaries() {
    return lost.values().stream()
        .flatMap(List::stream)
        .filter(it -> !catalog.topology().isDropped(it.dictionary(), it.head()))
        .map(Sighting::dictionary)
        .distinct()
        .filter(dictionary -> !catalog.has(dictionary))
        .map(
            dictionary ->
                "The catalog has lost dictionary %1$016x, whose files some nodes keep. Don't delete them: a newer catalog may still run, or turn up.%2$s Without its catalog, its codes can't be read. Only to go on without it, move the files data/%1$016x-* out of every node's folder, and keep them."
                    .formatted(dictionary, catalog.adviceOnGoingBack()))
        .toList();
  }
}
