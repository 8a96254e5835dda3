package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.records.Closure;
import dev.permacode.records.Command;
import dev.permacode.records.Hold;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.witness.Fork;
import dev.permacode.server.witness.LateWrites;
import dev.permacode.server.witness.Rivals;
import dev.permacode.server.witness.SetApart;
import dev.permacode.server.witness.Standing;
import dev.permacode.server.witness.Witness;
import dev.permacode.server.witness.WitnessFiles;
import dev.permacode.server.witness.WitnessFiles.Contents;
import java.lang.System.Logger.Level;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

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
  private final WitnessFiles files;

  private final LateWrites lateWrites = new LateWrites();
  private final Set<Long> missed = new HashSet<>();

  /** What has come to light as lost, and stands in the way of a word that nothing is. */
  private volatile List<Reached> losses = List.of();

  /** What the last round carried on. */
  private volatile List<Reached> gone = List.of();

  private final Map<Long, Long> offered = new ConcurrentHashMap<>();

  private volatile Map<Long, Fork> forks = Map.of();
  private volatile List<Reached> judged = List.of();
  private volatile List<Reached> successors = List.of();
  private volatile boolean isWriting;

  WitnessRound(Office office, Sightings sightings, Witness witness) {
    this.office = office;
    this.catalog = office.catalog;
    this.sightings = sightings;
    this.witness = witness;
    this.standing = new Standing(catalog);
    this.files = witness.files();
  }

  /**
   * Returns false if this is not the witness that the catalog has adopted. Otherwise it tells what
   * the witness has of the catalog's history, as soon as that is safe.
   */
  boolean run(Consumer<Map<Long, Reached>> tell) {

    long cluster = office.consensus.identity();
    long identity = catalog.witness();
    long origin = witness.originOf(catalog);
    while (true) {
      SetApart apart = SetApart.in(files.readWithSoundKin(cluster, origin), identity);
      Contents before = apart.rest();
      List<String> late = LateWrites.among(before);
      if (!late.isEmpty()) {
        late.forEach(files::delete);
        continue;
      }
      List<Reached> seen = withClaims(before.reachedWithKin(), before);
      Rivals rivals = new Rivals(catalog, files, before, before);
      List<Reached> lost = judge(before, seen, rivals);

      if (identity != 0 && !(witness.isNamed() && before.vouchesAs(identity))) {
        return false;
      }
      if (rivals.flagIn(files)) {
        continue;
      }
      boolean goesOn =
          catalog.isAnyOpen() || (catalog.topology().layouts().isEmpty() && losses.isEmpty());
      if (!goesOn && before.reached().stream().noneMatch(this::isDroppedSince)) {
        // This catalog may yet be put aside, or be the one that another has left behind.
        tell.accept(furthestBeforeAnyFork(before.reached()));
        return true;
      }
      WitnessEntry entry = goesOn ? entryAfter(apart, lost, rivals) : withDropsAlone(apart);
      if (!office.isHeld()) {
        // A state that is being rebuilt is old, and the lead is given up before that begins.
        throw PermacodeException.unavailable("This node no longer leads the catalog.");
      }
      if (goesOn) {
        entry.dictionaries().forEach(it -> offered.put(it.dictionary(), it.head().version()));
      }
      isWriting = true;
      String own =
          files.add(
              cluster, origin, office.scheduler.randomLong(), lateWrites.stamp(entry, before));
      isWriting = false;
      Set<String> expected = before.namesWithKin();
      expected.add(own);
      Contents after = SetApart.in(files.read(cluster, origin), identity).rest();
      if (after.namesWithKin().equals(expected)
          && !isNews(new Rivals(catalog, files, before, after), files)) {
        if (identity == 0 && witness.isNamed()) {
          adopt(files, cluster);
        }

        tell.accept(furthestBeforeAnyFork(entry.dictionaries()));
        files.deleteEntriesOf(before);
        lateWrites.noteDeleted(before, own);
        return true;
      }
      // Nobody has been told of it, so it need not stop the other writer.
      files.delete(own);
    }
  }

  private Map<Long, Reached> furthestBeforeAnyFork(List<Reached> records) {
    return standing.furthestHeld(
        records.stream()
            .filter(
                it ->
                    fork(it.dictionary()).stream()
                        .allMatch(fork -> it.head().version() <= fork.version()))
            .toList());
  }

  /** A relative's entry stays for good, so it claims only until an entry has taken that over. */
  private List<Reached> withClaims(List<Reached> records, Contents contents) {
    Set<Reached> own = new HashSet<>(contents.reached());
    return records.stream()
        .map(
            it ->
                own.contains(it) || !standing.isAnsweredIn(records, it)
                    ? standing.withItsClaim(it)
                    : it)
        .toList();
  }

  private boolean isNews(Rivals rivals, WitnessFiles files) {
    return rivals.flagIn(files)
        || !forks.keySet().containsAll(rivals.forks().keySet())
        || rivals.newStops().stream().anyMatch(it -> !catalog.state(it.dictionary()).isStopped());
  }

  private WitnessEntry entryAfter(SetApart before, List<Reached> lost, Rivals rivals) {
    List<Reached> seen = before.rest().reachedWithKin();
    List<Reached> own = before.rest().reached();
    List<Reached> reached =
        standing.toReplace(seen).stream()
            .filter(it -> fork(it.dictionary()).isEmpty())
            .map(rivals::withItsTurn)
            .toList();
    // One that was dropped since the judgement is in neither list yet.
    Stream<Reached> dropped = seen.stream().filter(standing::isDropped).map(Reached::asDropped);
    // A relative's entry stays, and an operator who removes it must be rid of its fork.
    Stream<Reached> kept =
        Stream.concat(
            lost.stream().filter(it -> fork(it.dictionary()).isEmpty()),
            own.stream().filter(it -> fork(it.dictionary()).isPresent()));
    return new WitnessEntry(reached, lastOfEach(Stream.concat(kept, dropped)), before.ids());
  }

  /** The drop of a stopped dictionary is put aside along with its catalog. Any other is final. */
  private boolean isDroppedSince(Reached seen) {
    return !seen.isDropped()
        && catalog.topology().dropped().stream()
            .anyMatch(it -> !it.wasStopped() && it.covers(seen.dictionary(), seen.head().toHead()));
  }

  /** Says nothing new of the stopped dictionaries. */
  private WitnessEntry withDropsAlone(SetApart apart) {
    Contents before = apart.rest();
    Collection<WitnessEntry> entries = before.entries().values();
    Stream<Reached> dropped =
        before.reached().stream().filter(this::isDroppedSince).map(Reached::asDropped);
    return new WitnessEntry(
        entries.stream()
            .flatMap(it -> it.dictionaries().stream())
            .filter(it -> !isDroppedSince(it))
            .toList(),
        lastOfEach(Stream.concat(entries.stream().flatMap(it -> it.lost().stream()), dropped)),
        apart.ids());
  }

  /** The newest version that this leader has tried to write. A write that fails may have landed. */
  long lastOffered(long dictionary) {
    return offered.getOrDefault(dictionary, 0L);
  }

  /** Whether the last write has failed, or is still running. */
  boolean isWriting() {
    return isWriting;
  }

  private void adopt(WitnessFiles files, long cluster) {
    long identity = office.scheduler.randomLong() | 1;
    files.label(cluster, identity);
    office.await(office.submitInThisTerm(new Command.Witness(identity)));
  }

  /** Stops what could give a code again. Returns what the next entry must carry on. */
  private List<Reached> judge(Contents contents, List<Reached> seen, Rivals rivals) {
    if (seen.stream().anyMatch(this::isOwed)) {
      // It may only be from a later leader.
      office.barrier();
    }
    for (Closure stop : rivals.newStops()) {
      if (!catalog.state(stop.dictionary()).isStopped()) {
        LOG.log(Level.ERROR, stop.evidence());
      }
      office.propose(new Command.Close(List.of(stop)));
    }
    Map<Long, Fork> found = standing.forks(contents);
    rivals.forks().forEach((dictionary, fork) -> found.merge(dictionary, fork, Fork::orWorse));
    forks = found;
    judged = seen;
    successors = rivals.successors();
    List<Reached> lost = lastOfEach(seen.stream().filter(standing::lacks));
    Set<Long> carried = contents.goneWhole();
    // The other dictionaries have been resumed since a whole one was first missed.
    losses =
        lost.stream()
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
    List<Reached> owed = seen.stream().filter(this::isOwed).toList();
    owed.forEach(this::noteHighestCode);
    sightings.hearRules("the witness", lost.stream().map(it -> it.rule().toAlteredRule()).toList());
    owed.forEach(this::bringBackHold);
    forks.forEach(this::stopAll);
    seen.forEach(this::stopOutrunRelatives);
    gone = lastOfEach(seen.stream().flatMap(each -> toCarry(each, owed.contains(each))));
    return gone;
  }

  private boolean isOwed(Reached seen) {
    return standing.lacks(seen) || standing.claimsName(seen);
  }

  /** A dictionary that the catalog has gets a new record. Every other keeps its own for ever. */
  private Stream<Reached> toCarry(Reached seen, boolean isOwed) {
    // Nothing is written of a forked dictionary, so what the witness had of it must stay.
    if (isOwed || Arrays.stream(standing.heirsOf(seen)).anyMatch(forks::containsKey)) {
      return Stream.of(seen);
    }
    return catalog.has(seen.dictionary()) ? Stream.empty() : Stream.of(seen.asDropped());
  }

  private void bringBackHold(Reached lost) {
    for (long heir : standing.heirsOf(lost)) {
      boolean lacksIt =
          heir == lost.dictionary()
              ? standing.lacksHold(lost)
              : lost.isMovingIn() && standing.claimsName(lost) && !catalog.state(heir).isHeld();
      if (lacksIt) {
        office.propose(new Command.HoldLoads(new Hold(heir, Holds.IMPORTED)));
      }
    }
  }

  /** By the last round. */
  Optional<Fork> fork(long dictionary) {
    return Optional.ofNullable(forks.get(dictionary));
  }

  private static List<Reached> lastOfEach(Stream<Reached> records) {
    Map<List<Object>, Reached> last = new LinkedHashMap<>();
    records.forEach(
        it ->
            last.put(
                List.of(
                    it.dictionary(), it.head(), it.rule(), it.name(), it.renames(), it.isHeld()),
                it));
    return List.copyOf(last.values());
  }

  /** So that nothing more is committed, and the newest folders can still be put back. */
  private void stopAll(Reached lost) {
    if (catalog.isAnyOpen() && !catalog.state(lost.dictionary()).isStopped()) {
      LOG.log(Level.ERROR, evidenceOf(lost));
      office.propose(new Command.Halt(evidenceOf(lost)));
    }
  }

  private void stopAll(long dictionary, Fork fork) {
    if (!catalog.state(dictionary).isStopped()) {
      office.propose(new Command.Halt(fork.advice()));
    }
  }

  private void noteHighestCode(Reached lost) {
    long size = lost.head().size();
    for (long heir : standing.heirsOf(lost)) {
      if (lost.head().version() > 0
          && !catalog.knows(heir, lost.head().toHead())
          && !catalog.lineage(heir).isResumedAfter(size)
          && catalog.state(heir).closure().filter(it -> it.highestCode() >= size).isEmpty()) {
        String evidence =
            evidenceOf(lost)
                + (heir == lost.dictionary()
                    ? ""
                    : " That was another dictionary than the one that has the name now.");
        office.propose(new Command.Close(List.of(new Closure(heir, evidence, size))));
      }
    }
  }

  private void stopOutrunRelatives(Reached seen) {
    for (long relative : standing.relativesOutrunBy(seen)) {
      if (!catalog.state(relative).isStopped()) {
        Closure stop = new Closure(relative, evidenceOf(seen), seen.head().size());
        LOG.log(Level.ERROR, stop.evidence());
        office.propose(new Command.Close(List.of(stop)));
      }
    }
  }

  String evidenceOf(Reached lost) {
    return "The catalog has lost committed history: the witness %s has seen %s '%s', with codes up to %d."
        .formatted(witness, whatIsLost(lost), lost.name(), lost.head().size());
  }

  private String whatIsLost(Reached lost) {
    if (!catalog.has(lost.dictionary())) {
      return "an earlier dictionary";
    } else if (!catalog.knows(lost.dictionary(), lost.head().toHead())) {
      return "a version " + lost.head().version() + " of";
    } else if (standing.lacksNewName(lost)) {
      return "a rename or drop of";
    }
    return standing.lacksHold(lost) ? "the start of an import into" : "an alter of";
  }

  /** By the last round: a loss that no dictionary is left to be stopped for. */
  Stream<Reached> lossOfEveryDictionary() {
    return losses.stream()
        .filter(it -> catalog.topology().layouts().isEmpty() && standing.lacks(it));
  }

  List<Reached> judged() {
    return judged;
  }

  List<Reached> successors() {
    return successors;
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
          && standing.claimsName(lost)) {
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
