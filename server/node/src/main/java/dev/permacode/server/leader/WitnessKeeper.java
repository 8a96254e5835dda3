package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Signal;
import dev.permacode.core.protocol.AlteredRule;
import dev.permacode.core.protocol.ClusterStatus;
import dev.permacode.core.protocol.ClusterStatus.WitnessState;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Lineage;
import dev.permacode.records.Command;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.records.WitnessedVersion;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.catalog.LostHistory;
import dev.permacode.server.witness.Fork;
import dev.permacode.server.witness.Standing;
import dev.permacode.server.witness.Witness;
import dev.permacode.server.witness.WitnessWatch;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Keeps the witness up with the catalog, and holds back what may not be told until it is. One task
 * runs the {@link WitnessRound}s, so that those who wait together share a write, and a store that
 * hangs holds up no other.
 */
final class WitnessKeeper {
  private static final System.Logger LOG = System.getLogger(WitnessKeeper.class.getName());
  private static final Duration TICK = Duration.ofMillis(500);
  private static final Duration PATIENCE = Duration.ofMillis(1500);

  /** A history that another has left behind stops calling its head the latest after this. */
  private static final Duration LONGEST_IDLE = Duration.ofSeconds(30);

  /** Time for every voter to look for itself, and for looks from before the trouble to lapse. */
  private static final Duration UNTIL_ALL_KNOW = WitnessWatch.PROOF_LASTS.plus(PATIENCE);

  /** A round that takes longer has waited out an outage, and says nothing of the usual pace. */
  private static final Duration SLOWEST_ROUND = Duration.ofSeconds(25);

  /** How the round that served the requests up to this one ended. */
  private record Outcome(long request, WitnessState state, String trouble) {
    boolean hasVouchedSince(long earlier) {
      return request >= earlier && state == WitnessState.UP;
    }
  }

  private final Office office;
  private final Catalog catalog;

  private final Witness witness;
  private final Standing standing;
  private final WitnessRound round;
  private final Signal news;

  /** Wakes the keeper alone. By {@link #news}, each of 250 writers would wake all the others. */
  private final Signal calls;

  private final AtomicLong requests = new AtomicLong(1);

  /** The last entry of the log that a request has waited for the witness to have. */
  private final AtomicLong awaitedIndex = new AtomicLong();

  private final AtomicLong roundsBegun = new AtomicLong();
  private final AtomicLong awaitedRound = new AtomicLong();
  private volatile long lastGoodRound;

  private final Pulses pulses;

  /** Whether a check wants other clusters' files read again, and not only listed. */
  private final AtomicBoolean wantsAllRead = new AtomicBoolean();

  /** A write shows that the record is as it was, but not that its label still is. */
  private final Deadline nextListing;

  private volatile Outcome last = new Outcome(0, WitnessState.DOWN, "");

  /** Passes once no round has succeeded for long, though they were due. */
  private volatile Optional<Deadline> away = Optional.empty();

  /** Of the round that runs. Once it has passed, no request waits for that. */
  private volatile Optional<Deadline> roundDue = Optional.empty();

  /** What a round may take beyond the usual, since the last was slow. */
  private volatile Duration slack = Duration.ZERO;

  /** Until then the last round, a slow one, does for a check that can't wait for its own. */
  private volatile Optional<Deadline> standsIn = Optional.empty();

  /** What the witness is known to have. Empty until it has vouched for this leader's catalog. */
  private volatile Optional<Map<Long, Reached>> records = Optional.empty();

  /** What the last write has left there. It becomes the records once the catalog has noted it. */
  private volatile Map<Long, Reached> landed = Map.of();

  /** The last note that was proposed to the catalog. */
  private CompletableFuture<?> noting = CompletableFuture.completedFuture(true);

  WitnessKeeper(Office office, Pulses pulses, Witness witness) {
    this.pulses = pulses;
    this.nextListing = new Deadline(office.scheduler, LONGEST_IDLE);
    this.office = office;
    this.catalog = office.catalog;

    this.witness = witness;
    this.standing = new Standing(catalog);
    this.round = new WitnessRound(office, pulses.sightings, witness);
    this.news = new Signal(office.scheduler);
    this.calls = new Signal(office.scheduler);
  }

  void run() {
    while (office.isHeld()) {
      long request = requests.get();
      serve(request);
      Deadline pause =
          new Deadline(office.scheduler, last.state() == WitnessState.UP ? LONGEST_IDLE : TICK);
      while (office.isHeld()
          && !calls.await(() -> requests.get() > request || isBehind() || pause.passed(), TICK)) {
        office.rest.await();
      }
    }
  }

  private boolean isBehind() {
    return last.state() == WitnessState.UP
        && (lastGoodRound < awaitedRound.get()
            || !hasRecorded(
                it ->
                    it.at().index()
                            >= Math.max(awaitedIndex.get(), office.consensus.indexToWitness())
                        && !it.isOutdatedIn(catalog))
            || !standing.reach(records.orElse(Map.of()), standing.ofAll()));
  }

  private boolean hasRecorded(Predicate<CatalogMoment> test) {
    return office.witnessed().filter(test).isPresent();
  }

  private void serve(long request) {
    away = away.or(() -> Optional.of(new Deadline(office.scheduler, UNTIL_ALL_KNOW)));
    roundDue = Optional.of(new Deadline(office.scheduler, PATIENCE.plus(slack)));
    long start = office.scheduler.nanoTime();
    long number = roundsBegun.incrementAndGet();
    CatalogMoment moment = CatalogMoment.now(office);
    try {
      if (wantsAllRead.getAndSet(false)) {
        round.forget();
      } else if (request > last.request() || nextListing.passed()) {
        nextListing.restart();
        round.forgetIfListedOtherwise();
      }
      Optional<Map<Long, Reached>> held = round.run();
      if (held.isEmpty()) {
        end(new Outcome(request, WitnessState.MISSING, adviceOnMissing()));
        return;
      }
      landed = held.get();
      round.endDoubt();
      noteInCatalog(landed.values(), moment.topology().members().size());
      // A drop that came before the note keeps an earlier version, so this one is not confirmed.
      Map<Long, Reached> noted = new LinkedHashMap<>(landed);
      noted.keySet().removeIf(dictionary -> !catalog.has(dictionary));
      records = Optional.of(noted);
      noteWitnessed(moment);
      lastGoodRound = number;
      noteTimeOfRound(office.scheduler.since(start));
      away = Optional.empty();
      end(new Outcome(request, WitnessState.UP, ""));
    } catch (PermacodeException e) {
      end(new Outcome(request, WitnessState.DOWN, "Loads wait for the witness. " + e.getMessage()));
    } finally {
      roundDue = Optional.empty();
    }
  }

  private void noteWitnessed(CatalogMoment moment) {
    boolean hasNewTopology =
        !hasRecorded(it -> it.topology().revision() == moment.topology().revision());
    office.noteWitnessed(moment);
    office.consensus.noteWitnessed(moment.at());
    if (hasNewTopology) {
      pulses.hurry();
    }
  }

  private void noteInCatalog(Collection<Reached> held, int members) {
    if (!noting.isDone()) {
      // A slow voter answers once all that it was sent is synced, so more notes would starve this.
      office.await(noting);
    }
    List<WitnessedVersion> newer =
        held.stream()
            .map(it -> new WitnessedVersion(it.dictionary(), it.head().version(), members))
            .filter(catalog::hasYetToNote)
            .toList();
    if (!newer.isEmpty()) {
      noting = office.submit(new Command.NoteWitnessed(newer));
      office.await(noting);
    }
  }

  /** A check waits for the round that runs, and then for its own. */
  private void noteTimeOfRound(Duration taken) {
    Duration two = taken.multipliedBy(2);
    boolean isSlow = two.compareTo(PATIENCE) > 0 && taken.compareTo(SLOWEST_ROUND) < 0;
    slack = isSlow ? two : Duration.ZERO;
    standsIn = Optional.of(new Deadline(office.scheduler, PATIENCE.plus(two))).filter(_ -> isSlow);
  }

  private void end(Outcome outcome) {
    if (!outcome.trouble().equals(last.trouble()) && office.isHeld()) {
      LOG.log(
          outcome.trouble().isEmpty() ? Level.INFO : Level.WARNING,
          outcome.trouble().isEmpty() ? "The witness is back." : outcome.trouble());
    }
    last = outcome;
    news.raise();
  }

  private String adviceOnMissing() {
    return ("Loads wait for the witness. The leader's, %s, is not this cluster's, or is empty or"
            + " damaged, so a restore of the disks would not show. Mount it, or start every node with"
            + " the --witness that the cluster had. If that is lost, or you have moved the cluster or"
            + " changed its witness, run 'permacode resume --nothing-lost'. After a restore, run"
            + " 'permacode resume DICT --after CODE' instead, on a dictionary that is not held.")
        .formatted(witness);
  }

  /** Sets about recording what has just been committed. */
  void hurry() {
    call();
    news.raise();
  }

  private void call() {
    office.rest.end();
    calls.raise();
  }

  PermacodeException whyLoadsWait() {
    return PermacodeException.unavailable(last.trouble().isEmpty() ? silence() : last.trouble());
  }

  private String silence() {
    return "Loads wait for the witness. " + witness + " doesn't answer.";
  }

  /** Has the witness tried afresh. */
  private Outcome check() {
    long request = requests.incrementAndGet();
    hurry();
    boolean isServed = !hangs() && news.await(() -> last.request() >= request, PATIENCE);
    return isServed || standsIn.filter(it -> !it.passed()).isPresent()
        ? last
        : new Outcome(request, WitnessState.DOWN, silence());
  }

  boolean isLongAway() {
    return away.filter(Deadline::passed).isPresent();
  }

  boolean cannotWrite() {
    return hangs() || !last.trouble().isEmpty();
  }

  private boolean hangs() {
    return roundDue.filter(Deadline::passed).isPresent();
  }

  private boolean isUp() {
    return last.state() == WitnessState.UP && !hangs();
  }

  /** No request waits for a witness that is known to be in trouble. */
  private boolean await(BooleanSupplier condition) {
    if (condition.getAsBoolean()) {
      return true;
    } else if (!hangs()) {
      call();
      news.await(() -> condition.getAsBoolean() || !last.trouble().isEmpty(), PATIENCE);
    }
    return condition.getAsBoolean();
  }

  private void require(BooleanSupplier condition) {
    if (!await(condition)) {
      throw whyLoadsWait();
    }
  }

  private Optional<Reached> record(long dictionary) {
    return records.map(all -> all.get(dictionary));
  }

  private boolean isStopped(long dictionary) {
    return catalog.state(dictionary).isStopped();
  }

  private boolean has(long dictionary, long version) {
    return record(dictionary).filter(it -> it.head().version() >= version).isPresent();
  }

  /**
   * Whether the witness lacks the head, and nothing is known to stand in its way. A new resume may
   * yet lose to another cluster, and a load on top of it would then fork the dictionary.
   */
  boolean isYetToRecord(long dictionary, Lineage history) {
    return !isStopped(dictionary)
        && record(dictionary)
            .filter(it -> it.head().version() < history.head().version())
            .filter(it -> it.resumptions().length == history.resumptions().size())
            .isPresent();
  }

  /** Whether each dictionary is stopped, or is known to lack nothing that the witness has. */
  boolean hasVouched() {
    return records.isPresent();
  }

  /** Whether this leader has read the witness, and stopped what lacks something. */
  boolean hasJudged() {
    return round.hasJudged();
  }

  /** Waits a moment for this leader's first try, which may show that the catalog is an old one. */
  void awaitFirstRound() {
    await(() -> last.request() > 0);
  }

  /** Returns once the dictionary is stopped, or is known to lack nothing that the witness has. */
  void requireVouchedFor(long dictionary) {
    require(() -> !catalog.has(dictionary) || has(dictionary, 0) || isStopped(dictionary));
  }

  /** The same, for a change that should not begin while it could not be confirmed. */
  void requireUpFor(long dictionary) {
    require(() -> isUp() || isStopped(dictionary));
    requireVouchedFor(dictionary);
  }

  /** Returns once each dictionary that another cluster took over before this call is stopped. */
  void requireTakeoversHeeded() {
    if (hangs()) {
      throw whyLoadsWait();
    }
    CompletableFuture<Boolean> read = office.scheduler.fork(round::readsNoNews);
    if (!office.scheduler.await(read, PATIENCE.plus(slack)) || read.isCompletedExceptionally()) {
      // A round shows whether the store hangs, so that no more reads pile up.
      requests.incrementAndGet();
      call();
      throw PermacodeException.unavailable(
          "The witness %s doesn't answer, so it is unknown whether another cluster has taken the dictionary over."
              .formatted(witness));
    } else if (!read.resultNow()) {
      wantsAllRead.set(true);
      long request = requests.incrementAndGet();
      require(() -> last.hasVouchedSince(request));
    }
  }

  /** Returns once the version can't be lost unnoticed, or its dictionary is stopped. */
  void requireRecordOf(long dictionary, long version) {
    require(() -> has(dictionary, version) || isStopped(dictionary));
  }

  /**
   * The same, but a leader that has never reached the witness goes by what earlier ones saw there.
   * Nothing after a fork is fit.
   */
  void requireFitToName(long dictionary, long version) {
    refuseAfterAFork(dictionary, version);
    if (!await(() -> has(dictionary, version) || (isStopped(dictionary) && hasVouched()))
        && (records.isPresent() || catalog.isUnconfirmed(dictionary, version))) {
      throw whyLoadsWait();
    }
    refuseAfterAFork(dictionary, version);
  }

  private void refuseAfterAFork(long dictionary, long version) {
    Optional<Fork> fork = fork(dictionary).filter(it -> version > it.version());
    if (fork.isPresent()) {
      throw new PermacodeException(PermacodeException.Kind.HALTED, fork.get().advice());
    }
  }

  /** The same, and a stop excuses nothing: another history may give an unconfirmed code again. */
  void requireFitToRead(long dictionary, long version) {
    requireFitToName(dictionary, version);
    if (!has(dictionary, version) && mayHaveUnconfirmedCodes(dictionary, version)) {
      catalog.refuseIfClosed(dictionary);
      throw PermacodeException.unavailable("The dictionary was resumed just then.");
    }
  }

  /** A restore's codes are its backup's, and old disks may lack the note of a confirmed version. */
  private boolean mayHaveUnconfirmedCodes(long dictionary, long version) {
    return catalog.isUnconfirmed(dictionary, version)
        && !catalog.state(dictionary).isUnresumedRestore()
        && version > standing.lastSeen(round.judged()).getOrDefault(dictionary, 0L);
  }

  /** By the last check. */
  Optional<Fork> fork(long dictionary) {
    return round.fork(dictionary);
  }

  /** By the last check: whether a resume of it would stop another cluster's. */
  boolean goesOnElsewhere(DictionarySpec spec) {
    return round.successors().stream()
        .anyMatch(it -> it.origin() == spec.origin() && !it.isDropped());
  }

  /** By the last check: the last of each of its histories. */
  List<AlteredRule> rulesOf(DictionarySpec spec) {
    return Stream.concat(
            round.judged().stream().filter(it -> it.dictionary() == spec.id()),
            round.successors().stream().filter(it -> it.origin() == spec.origin()))
        .map(it -> it.rule().toAlteredRule())
        .toList();
  }

  /** Returns only if the version can't be lost unnoticed. */
  void confirm(long dictionary, long version) {
    requireRecordOf(dictionary, version);
    if (!has(dictionary, version)) {
      catalog.refuseIfClosed(dictionary);
      throw PermacodeException.unavailable("The dictionary was resumed just then.");
    }
  }

  /** Returns once the dictionary as it is now can't be lost unnoticed, or is stopped. */
  void requireRecordOf(long dictionary) {
    List<Reached> now = List.of(standing.of(dictionary));
    require(() -> standing.reach(records.orElse(Map.of()), now));
  }

  /** The number of the first round that has yet to begin. */
  long nextRound() {
    return roundsBegun.get() + 1;
  }

  /** Returns once the witness has all that was applied before that round. */
  void requireRound(long number) {
    awaitedRound.accumulateAndGet(number, Math::max);
    require(() -> lastGoodRound >= number);
  }

  /** Returns once nothing that is committed by now can be lost without an operator's word. */
  void requireRecordOfAll() {
    long index = office.consensus.committed().index();
    awaitedIndex.accumulateAndGet(index, Math::max);
    require(() -> hasRecorded(it -> it.at().index() >= index));
  }

  /** Returns once no other node can be given that id. */
  void requireRecordOfMember(int id) {
    require(
        () ->
            hasRecorded(it -> it.topology().members().size() > id)
                || catalog.isConfirmedMember(id));
  }

  /**
   * The newest version that anyone may have been told of, if that is not this head. A restore is
   * recorded at any point on its way, so its record names no version that ever was the latest.
   *
   * @param shownUpTo see {@link Succession#ruleOut}
   */
  OptionalLong lastRecordedBefore(long dictionary, long head, long shownUpTo) {
    if (shownUpTo >= round.indexInDoubt()) {
      // A write whose answer has not come may have landed all the same.
      return OptionalLong.empty();
    }
    // Voters show readers whatever the catalog has noted, so a note on its way is awaited.
    long offered =
        Optional.ofNullable(landed.get(dictionary)).map(it -> it.head().version()).orElse(0L);
    await(() -> has(dictionary, offered) || isStopped(dictionary));
    return record(dictionary).stream()
        .filter(it -> !it.isFreshRestore())
        .mapToLong(it -> it.head().version())
        .filter(version -> version < head && !isStopped(dictionary))
        .filter(version -> version >= offered)
        .findAny();
  }

  /** Holds the catalog against the witness afresh. Returns whether that is missing. */
  boolean checkIfMissing() {
    wantsAllRead.set(true);

    Outcome outcome = check();
    if (outcome.state() == WitnessState.DOWN) {
      throw PermacodeException.unavailable(outcome.trouble());
    }
    return outcome.state() == WitnessState.MISSING;
  }

  /** By the last check. */
  void refuseIfAnythingIsLost() {
    round.refuseIfAnythingIsLost();
  }

  /** By the last check. */
  void refuseNameOfALostOne(String name, long origin) {
    round.refuseNameOfALostOne(name, origin);
  }

  /** By the last check. */
  void refuseIfARivalIsUnread(DictionarySpec spec) {
    round
        .doubtAbout(spec)
        .ifPresent(
            why -> {
              throw new PermacodeException(why.kind(), String.valueOf(why.getMessage()));
            });
  }

  /** By the last check: its origin's floor if it lacks that code, or 0. */
  long floorLackedBy(DictionarySpec spec) {
    long floor = round.floorOf(spec);
    return floor > catalog.head(spec.id()).size() ? floor : 0;
  }

  /** By the last check. */
  void refuseIfCodesAreUntold(DictionarySpec spec) {
    if (round.hasUntoldCodes(spec)) {
      throw untoldCodes(spec);
    }
  }

  /** By the last check. A stop has a rival's highest code as it was then. */
  void refuseAStaleCode(DictionarySpec spec, long after) {
    long size = catalog.head(spec.id()).size();
    if (catalog
        .state(spec.id())
        .closure()
        .filter(it -> it.hasRival() && after <= it.highestGiven())
        .filter(it -> !round.tellsOfARival(spec, Math.min(it.highestGiven(), size)))
        .isPresent()) {
      throw untoldCodes(spec);
    }
  }

  private static PermacodeException untoldCodes(DictionarySpec spec) {
    return PermacodeException.invalid(
        "Another copy of '%1$s' may have given later codes, and no record in the witness tells how far it came. If its cluster runs, give that this witness first. Otherwise find the highest code in use, add a wide margin, and run 'permacode resume %1$s --after CODE'."
            .formatted(spec.name()));
  }

  /** Of those that the last check found. */
  void requireRivalsEvictable(DictionarySpec spec) {
    round.requireRivalsEvictable(spec);
  }

  /** Those that are dropped or lost, and for a fresh restore those of any cluster. */
  Incarnations incarnationsBesides(DictionarySpec spec) {

    Incarnations all = Incarnations.besides(spec, round.carried(), catalog.topology().dropped());
    if (catalog.state(spec.id()).isUnresumedRestore()) {
      refuseIfARivalIsUnread(spec);
      for (List<Reached> ofOneCluster : round.ofStrangers()) {
        all = all.and(Incarnations.besides(spec, ofOneCluster, List.of()));
      }
    }
    return all;
  }

  /** The records of histories that the catalog lacks. Other clusters' count for a fresh restore. */
  List<Reached> otherHistories(boolean isFreshRestore) {
    List<Reached> all = new ArrayList<>(round.carried());
    all.addAll(round.successors());
    if (isFreshRestore) {
      round.ofStrangers().forEach(all::addAll);
    }
    return all;
  }

  /** By the last check. */
  boolean hasLostEveryDictionaryBesides(long origin) {
    return round.lossOfEveryDictionary().anyMatch(it -> it.origin() != origin);
  }

  /** Tries the witness first, since an idle leader doesn't. */
  ClusterStatus addTo(Supplier<ClusterStatus> status) {

    Outcome outcome = check();
    ClusterStatus all = status.get().withWitness(outcome.state(), outcome.trouble());
    return round
        .lossOfEveryDictionary()
        .findFirst()
        .map(round::evidenceOf)
        .map(loss -> all.withWitness(outcome.state(), LostHistory.withNoDictionary(loss)))
        .orElse(all);
  }
}
