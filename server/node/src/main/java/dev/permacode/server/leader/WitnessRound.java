package dev.permacode.server.leader;

import dev.permacode.consensus.Position;
import dev.permacode.consensus.Register;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.records.Closure;
import dev.permacode.records.Command;
import dev.permacode.records.Hold;
import dev.permacode.records.StoredPosition;
import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.records.WitnessRecord;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.witness.Claims;
import dev.permacode.server.witness.ClusterRecord;
import dev.permacode.server.witness.CodeFloors;
import dev.permacode.server.witness.DroppedRecords;
import dev.permacode.server.witness.Fork;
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
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Holds the catalog against the witness, and then writes down how far it is. It remembers what it
 * has written, so a commit takes one request: if anything that matters has changed, that write
 * fails. What concerns other clusters first goes through {@link Claims}.
 */
final class WitnessRound {
  private static final System.Logger LOG = System.getLogger(WitnessRound.class.getName());

  /** A claim takes two, and each write that another cluster overtakes one more. */
  private static final int MOST_TRIES = 8;

  private final Office office;
  private final Catalog catalog;
  private final Sightings sightings;
  private final Witness witness;
  private final Standing standing;
  private final WitnessFiles files;

  /** What the witness has, if the last round left it so. */
  private Optional<Claims> remembered = Optional.empty();

  /** As the last round found it. */
  private volatile Optional<Claims> lastRead = Optional.empty();

  private final Set<Long> missed = new HashSet<>();
  private final AtomicLong indexInDoubt = new AtomicLong(Long.MAX_VALUE);

  /** What has come to light as lost, and stands in the way of a word that nothing is. */
  private volatile List<Reached> losses = List.of();

  /** What the last round carried on. */
  private volatile List<Reached> gone = List.of();

  private volatile Map<Long, Fork> forks = Map.of();
  private volatile List<Reached> judged = List.of();
  private volatile List<Reached> successors = List.of();
  private volatile boolean hasJudged;

  /** The evictions that the last round has stopped dictionaries for, where they call for that. */
  private volatile Set<List<Object>> heeded = Set.of();

  WitnessRound(Office office, Sightings sightings, Witness witness) {
    this.office = office;
    this.catalog = office.catalog;
    this.sightings = sightings;
    this.witness = witness;
    this.standing = new Standing(catalog);
    this.files = witness.files();
  }

  /** The lowest position of any write whose versions the keeper may not know to have landed. */
  long indexInDoubt() {
    return indexInDoubt.get();
  }

  void endDoubt() {
    indexInDoubt.set(Long.MAX_VALUE);
  }

  /** Has the next round read the witness afresh. */
  void forget() {
    remembered = Optional.empty();
  }

  /** The same, but only if a file has come or gone. */
  void forgetIfListedOtherwise() {
    Optional<Claims> before = remembered;
    forget();
    remembered = before.filter(it -> it.own().listing().equals(files.list()));
  }

  private Claims readAround(ClusterRecord own) {
    Contents all = files.requireSoundKin(files.readAround(own, witness.originOf(catalog)));
    return new Claims(witness, office.scheduler, catalog, all, files.readStrangers(all));
  }

  /**
   * Returns nothing if this is not the witness that the catalog has adopted. Otherwise it returns
   * what the witness has of the catalog's history. The record's position is then past all that was
   * committed at the call.
   */
  Optional<Map<Long, Reached>> run() {
    Optional<Claims> next = remembered;
    forget();
    List<Closure> outrun = List.of();
    for (int tries = 0; tries < MOST_TRIES; tries++) {
      Claims all = next.orElseGet(() -> readAround(files.readRecord(office.consensus.identity())));
      next = Optional.empty();
      long identity = catalog.witness();
      SetApart apart = SetApart.in(all.own(), identity);
      Contents before = apart.rest();
      Claims claims = all.with(before);
      Rivals rivals = claims.rivals();
      lastRead = Optional.of(claims);
      List<Reached> lost = judge(before, withClaims(before.reachedWithKin(), before), rivals);
      heeded = evictionsIn(before.record());
      if (identity == 0 || !WitnessFiles.adoptersOf(identity, all.own().listing()).isEmpty()) {
        hasJudged = true;
      }
      if (identity != 0 && !(witness.isNamed() && before.vouchesAs(identity))) {
        return Optional.empty();
      }
      Optional<Register.Mark> mark = before.record().mark();
      mark.ifPresent(office.consensus::heed);
      // An old copy of the record may lack confirmed codes, which even a stopped catalog owes it.
      boolean goesOn =
          catalog.isAnyOpen()
              || (catalog.topology().layouts().isEmpty() && losses.isEmpty())
              || mark.filter(office.consensus::hasSeenPast).isPresent();
      if (!goesOn
          && before.reached().stream().noneMatch(this::isDroppedSince)
          && finalDropsLackedBy(before).lacked().isEmpty()
          && mark.filter(it -> office.consensus.mayHold(it.at())).isEmpty()) {
        // This catalog may yet be put aside. No fence can rest on it, since it lacks the position.
        requireOffice();
        return Optional.of(furthestBeforeAnyFork(before.reached()));
      }
      CodeFloors floors = CodeFloors.in(before.entriesWithKin());
      WitnessEntry entry =
          goesOn
              ? floors
                  .raisedBy(catalog, before.entriesWithKin().isEmpty())
                  .addTo(entryAfter(apart, lost, claims, rivals))
              : floors.addTo(withDropsAlone(apart));
      requireOffice();
      boolean wasMarked = files.mark(before, witness.originOf(catalog));
      outrun = List.of();
      if (claims.areNeededFor(entry) && !claims.areMadeFor(entry)) {
        next =
            write(before.record(), before.record().record().claiming(entry)).map(this::readAround);
      } else if (claims.areNeededFor(entry) && !claims.press(entry)) {
        outrun = claims.stopsOfResumesIn(entry);
      } else {
        Optional<ClusterRecord> written = confirm(before, entry);
        if (written.isPresent()) {
          written.get().mark().ifPresent(office.consensus::heed);

          boolean isListedAsBefore =
              wasMarked && identity == catalog.witness() && before.oldEntries().isEmpty();
          remembered =
              written.filter(_ -> isListedAsBefore).map(it -> all.with(all.own().with(it)));
          return Optional.of(furthestBeforeAnyFork(entry.dictionaries()));
        }
      }
    }
    if (!outrun.isEmpty()) {
      office.propose(new Command.Close(outrun));
    }
    throw PermacodeException.unavailable(
        "Another cluster that shares a dictionary with this one keeps changing its record in "
            + witness
            + ". Pause its loads.");
  }

  /**
   * Whether the record is there, and has no eviction that a round has yet to heed. Any task may
   * call this. It writes nothing, and so keeps no other cluster from evicting.
   */
  boolean readsNoNews() {
    ClusterRecord own = witness.files().readRecord(office.consensus.identity());
    // Other clusters may have the right folder mounted, so a missing record shows nothing.
    return own.mark().isPresent()
        && own.record().label() == catalog.witness()
        && !own.mayBeARefill()
        && heeded.containsAll(evictionsIn(own));
  }

  private static Set<List<Object>> evictionsIn(ClusterRecord own) {
    return own.record().evictions().stream()
        .map(it -> List.<Object>of(it.cluster(), it.copy().dictionary(), it.copy().head()))
        .collect(Collectors.toSet());
  }

  private void requireOffice() {
    if (!office.isHeld()) {
      // A state that is being rebuilt is old, and the lead is given up before that begins.
      throw PermacodeException.unavailable("This node no longer leads the catalog.");
    }
  }

  private Optional<ClusterRecord> write(ClusterRecord old, WitnessRecord next) {
    return old.replaceWith(next, office.scheduler);
  }

  /** Returns the record that has the entry, or nothing if another writer came between. */
  private Optional<ClusterRecord> confirm(Contents before, WitnessEntry entry) {
    ClusterRecord old = before.record();
    if (old.mark().isEmpty()) {
      // A leader that was fenced out of a record that has since been lost must not found another.
      office.barrier();
    }
    // After the entry was made, so that it covers that, and in this leader's term.
    Position at = office.consensus.committed();
    requireOffice();
    boolean adopts = witness.isNamed() && catalog.witness() == 0;
    long label = adopts ? office.scheduler.randomLong() | 1 : catalog.witness();

    WitnessRecord record =
        old.record()
            .confirming(
                entry.withBirth(old.birth()), new StoredPosition(at.term(), at.index()), label);
    indexInDoubt.accumulateAndGet(at.index(), Math::min);
    Optional<ClusterRecord> written = write(old, record);
    if (written.isPresent() && adopts) {
      // The label comes last, so that a record which was lost meanwhile is seen to be missing.
      files.label(before.cluster(), label);
      office.await(office.submitInThisTerm(new Command.Witness(label)));
    }
    if (written.isPresent() && !before.oldEntries().isEmpty()) {
      // While these are there, a lost record could be founded from them again. So only a write
      // that follows their end confirms anything.
      before.oldEntries().forEach(files::delete);
      written = write(written.get(), record);
    }
    return written.filter(it -> !it.mayBeARefill());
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

  private WitnessEntry entryAfter(
      SetApart before, List<Reached> lost, Claims claims, Rivals rivals) {
    List<Reached> seen = before.rest().reachedWithKin();
    List<Reached> own = before.rest().reached();
    List<Reached> reached =
        standing.toReplace(seen).stream()
            .filter(it -> fork(it.dictionary()).isEmpty())
            .map(it -> claims.withItsTurn(it, rivals))
            .toList();
    // One that was dropped since the judgement is in neither list yet.
    Stream<Reached> dropped = seen.stream().filter(standing::isDropped).map(Reached::asDropped);
    // A relative's entry stays, and an operator who removes it must be rid of its fork.
    Stream<Reached> kept =
        Stream.concat(
            lost.stream().filter(it -> fork(it.dictionary()).isEmpty()),
            own.stream().filter(it -> fork(it.dictionary()).isPresent()));
    List<Reached> carried = lastOfEach(Stream.concat(kept, dropped));
    return new WitnessEntry(
        reached, DroppedRecords.lackedBy(seen, catalog, _ -> true).addTo(carried), before.ids());
  }

  /** The drop of a stopped dictionary is put aside along with its catalog. Any other is final. */
  private boolean isDroppedSince(Reached seen) {
    return !seen.isDropped()
        && catalog.topology().dropped().stream()
            .anyMatch(it -> !it.wasStopped() && it.covers(seen.dictionary(), seen.head().toHead()));
  }

  private DroppedRecords finalDropsLackedBy(Contents contents) {
    return DroppedRecords.lackedBy(contents.reachedWithKin(), catalog, it -> !it.wasStopped());
  }

  /** Says nothing new of the stopped dictionaries. */
  private WitnessEntry withDropsAlone(SetApart apart) {
    Contents before = apart.rest();
    Collection<WitnessEntry> entries = before.entries().values();
    Stream<Reached> lost = entries.stream().flatMap(it -> it.lost().stream());
    Stream<Reached> dropped =
        before.reached().stream().filter(this::isDroppedSince).map(Reached::asDropped);
    return new WitnessEntry(
        entries.stream()
            .flatMap(it -> it.dictionaries().stream())
            .filter(it -> !isDroppedSince(it))
            .toList(),
        finalDropsLackedBy(before).addTo(lastOfEach(Stream.concat(lost, dropped))),
        apart.ids());
  }

  /**
   * By the last round: why the dictionary can't be resumed while another cluster's file is unread.
   */
  Optional<PermacodeException> doubtAbout(DictionarySpec spec) {
    return lastRead.flatMap(it -> it.doubtAbout(spec.id(), spec.origin()));
  }

  long floorOf(DictionarySpec spec) {
    return lastRead.map(it -> it.floorOf(spec.origin())).orElse(0L);
  }

  boolean tellsOfARival(DictionarySpec spec, long code) {
    return lastRead.filter(it -> it.tellsOfARival(spec.origin(), code)).isPresent();
  }

  boolean hasUntoldCodes(DictionarySpec spec) {
    return lastRead.filter(it -> it.hasUntoldCodes(spec.id(), spec.origin())).isPresent();
  }

  void requireRivalsEvictable(DictionarySpec spec) {
    lastRead.ifPresent(it -> it.requireRivalsEvictable(spec.origin()));
  }

  /** By the last round: what each cluster with another origin has had. */
  Collection<List<Reached>> ofStrangers() {
    return lastRead.map(it -> it.strangers().reached()).orElse(List.of());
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
      // The stop may take effect long before its proposal returns, if that ever does.
      noteForks(contents, rivals);
      office.propose(new Command.Close(List.of(stop)));
    }
    noteForks(contents, rivals);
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

  private void noteForks(Contents contents, Rivals rivals) {
    Map<Long, Fork> found = standing.forks(contents);
    rivals.forks().forEach((dictionary, fork) -> found.merge(dictionary, fork, Fork::orWorse));
    forks = found;
  }

  private boolean isOwed(Reached seen) {
    return standing.lacks(seen) || standing.claimsName(seen);
  }

  /** A dictionary that the catalog has gets a new record. Every other keeps its own for ever. */
  private Stream<Reached> toCarry(Reached seen, boolean isOwed) {
    // Nothing is written of a forked dictionary, so what the witness had of it must stay.
    if (isOwed
        || Arrays.stream(standing.heirsOf(seen)).anyMatch(forks::containsKey)
        || standing.isLostTakeover(seen)) {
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
          && catalog.state(heir).closure().filter(it -> it.highestGiven() >= size).isEmpty()) {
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

  /** Whether a round has read the catalog's own witness, and stopped all that it calls for. */
  boolean hasJudged() {
    return hasJudged;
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
