package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.records.Closure;
import dev.permacode.records.Command;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.witness.Fork;
import dev.permacode.server.witness.Kin;
import dev.permacode.server.witness.Standing;
import dev.permacode.server.witness.Witness;
import dev.permacode.server.witness.WitnessFiles;
import dev.permacode.server.witness.WitnessFiles.Contents;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Holds the catalog against the witness, and then writes down how far it is: read, judge, write,
 * read again, and delete what the new entry replaces. Of two histories that both run, at least one
 * sees the other's entry before it confirms anything. verification/model/witness.pml checks this.
 */
final class WitnessRound {
  private static final System.Logger LOG = System.getLogger(WitnessRound.class.getName());

  private final Office office;
  private final Catalog catalog;
  private final Sightings sightings;
  private final Witness witness;
  private final Standing standing;
  private final Optional<WitnessFiles> place;

  private final Kin kin = new Kin();
  private final Set<Long> missed = new HashSet<>();

  /** What has come to light as lost, and stands in the way of a word that nothing is. */
  private volatile List<Reached> losses = List.of();

  /** What the last round carried on. */
  private volatile List<Reached> gone = List.of();

  private final Map<Long, Long> offered = new ConcurrentHashMap<>();

  private volatile Map<Long, Fork> forks = Map.of();

  WitnessRound(Office office, Sightings sightings, Witness witness) {
    this.office = office;
    this.catalog = office.catalog;
    this.sightings = sightings;
    this.witness = witness;
    this.standing = new Standing(catalog);
    this.place = witness.files();
  }

  /**
   * Returns false if this is not the witness that the catalog has adopted. Otherwise it tells what
   * the witness has of the catalog's history, as soon as that is safe.
   */
  boolean run(Consumer<Map<Long, Reached>> tell) {
    if (place.isEmpty()) {
      return false;
    }
    WitnessFiles files = place.get();
    long cluster = office.consensus.identity();
    long identity = catalog.witness();
    long origin = witness.isNamed() ? catalog.origin() : 0;
    while (true) {
      Contents before = files.read(cluster, origin);
      List<Reached> seen = new ArrayList<>(before.reached());
      seen.addAll(kin.toAnswerFor(before, catalog.isAnyOpen()));
      List<Reached> lost = judge(before, seen);

      if (identity != 0 && !(witness.isNamed() && before.vouchesAs(identity))) {
        return false;
      } else if (!catalog.isAnyOpen() && !catalog.topology().layouts().isEmpty()) {
        // This catalog may yet be put aside, or be the one that another has left behind.
        tell.accept(standing.furthestHeld(before.reached()));
        return true;
      }
      List<Reached> reached =
          standing.toReplace(seen).stream().filter(it -> fork(it.dictionary()).isEmpty()).toList();
      WitnessEntry entry = new WitnessEntry(reached, lost, kin.apart());
      if (!office.isHeld()) {
        // A state that is being rebuilt is old, and the lead is given up before that begins.
        throw PermacodeException.unavailable("This node no longer leads the catalog.");
      }
      reached.forEach(it -> offered.put(it.dictionary(), it.head().version()));
      String own = files.add(cluster, origin, office.scheduler.randomLong(), entry);
      Set<String> expected = new TreeSet<>(before.names());
      expected.add(own);
      if (files.read(cluster, 0).names().equals(expected)) {
        if (identity == 0 && witness.isNamed()) {
          adopt(files, cluster);
        }
        kin.noteLeadingBeside(before);
        tell.accept(standing.furthestHeld(entry.dictionaries()));
        files.deleteEntriesOf(before);
        return true;
      }
      // Nobody has been told of it, so it need not stop the other writer.
      files.delete(own);
    }
  }

  /** The newest version that this leader has tried to write. A write that fails may have landed. */
  long lastOffered(long dictionary) {
    return offered.getOrDefault(dictionary, 0L);
  }

  private void adopt(WitnessFiles files, long cluster) {
    long identity = office.scheduler.randomLong() | 1;
    files.label(cluster, identity);
    office.await(office.submitInThisTerm(new Command.Witness(identity)));
  }

  /** Stops what could give a code again. Returns what the next entry must carry on. */
  private List<Reached> judge(Contents contents, List<Reached> seen) {
    if (seen.stream().anyMatch(standing::lacks)) {
      // It may only be from a later leader.
      office.barrier();
    }
    forks = standing.forks(seen);
    Map<List<Object>, Reached> lost = new LinkedHashMap<>();
    seen.stream().filter(standing::lacks).forEach(each -> lost.put(keyOf(each), each));
    Set<Long> carried = new HashSet<>();
    contents
        .entries()
        .values()
        .forEach(it -> it.lost().forEach(each -> carried.add(each.dictionary())));
    // The other dictionaries have been resumed since a whole one was first missed.
    losses =
        lost.values().stream()
            .filter(each -> catalog.has(each.dictionary()) || !carried.contains(each.dictionary()))
            // An entry that was about to be replaced must not be the one that the operator hears
            // of.
            .sorted(Comparator.comparingLong(each -> -each.head().size()))
            .toList();
    for (Reached each : losses) {
      // A resume doesn't bring a dictionary back, and the entry that says so comes only after it.
      if (catalog.has(each.dictionary()) || !missed.contains(each.dictionary())) {
        stopAll(each);
        missed.add(each.dictionary());
      }
    }
    lost.values().forEach(this::noteHighestCode);
    sightings.hearRules(
        "the witness", lost.values().stream().map(it -> it.rule().toAlteredRule()).toList());
    forks.forEach(this::stopAll);
    // Nothing is written of a forked dictionary, so what the witness had of it must stay.
    seen.stream()
        .filter(each -> forks.containsKey(each.dictionary()))
        .forEach(each -> lost.put(keyOf(each), each));
    seen.stream()
        .filter(standing::isDropped)
        .forEach(each -> lost.put(keyOf(each), each.asDropped()));
    gone = List.copyOf(lost.values());
    return gone;
  }

  /** By the last round. */
  Optional<Fork> fork(long dictionary) {
    return Optional.ofNullable(forks.get(dictionary));
  }

  private static List<Object> keyOf(Reached seen) {
    return List.of(seen.dictionary(), seen.head(), seen.rule());
  }

  /** So that nothing more is committed, and the newest folders can still be put back. */
  private void stopAll(Reached lost) {
    if (catalog.isAnyOpen() && catalog.closure(lost.dictionary()).isEmpty()) {
      LOG.log(Level.ERROR, evidenceOf(lost));
      office.propose(new Command.Halt(evidenceOf(lost)));
    }
  }

  private void stopAll(long dictionary, Fork fork) {
    if (catalog.closure(dictionary).isEmpty()) {
      office.propose(new Command.Halt(fork.advice()));
    }
  }

  private void noteHighestCode(Reached lost) {
    long size = lost.head().size();
    for (long heir : standing.heirOf(lost).stream().toArray()) {
      if (!catalog.knows(heir, lost.head().toHead())
          && !catalog.lineage(heir).isResumedAfter(size)
          && catalog.closure(heir).filter(it -> it.highestCode() >= size).isEmpty()) {
        office.propose(new Command.Close(List.of(new Closure(heir, evidenceOf(lost), size))));
      }
    }
  }

  private String evidenceOf(Reached lost) {
    String what =
        !catalog.has(lost.dictionary())
            ? "an earlier dictionary"
            : catalog.knows(lost.dictionary(), lost.head().toHead())
                ? (standing.lacksNewName(lost) ? "a rename or drop of" : "an alter of")
                : "a version " + lost.head().version() + " of";
    return "The catalog has lost committed history: the witness %s has seen %s '%s', with codes up to %d."
        .formatted(witness, what, lost.name(), lost.head().size());
  }

  List<Reached> carried() {
    return gone;
  }

  /** A dictionary that has codes already can't go on above the lost one's. */
  void refuseNameOfALostOne(String name, long origin) {
    for (Reached lost : gone) {
      if (lost.name().equals(name)
          && lost.origin() != origin
          && lost.head().version() > 0
          && !lost.isDropped()
          && !catalog.has(lost.dictionary())) {
        throw PermacodeException.invalid(
            evidenceOf(lost) + " Its codes may still be in use, so choose another name.");
      }
    }
  }

  void refuseIfAnythingIsLost() {
    for (Reached lost : losses) {
      throw PermacodeException.invalid(
          "%s%s Failing that, resume each dictionary with --after."
              .formatted(evidenceOf(lost), catalog.adviceOnGoingBack()));
    }
  }
}
