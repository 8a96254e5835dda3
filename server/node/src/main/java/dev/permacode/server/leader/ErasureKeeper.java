package dev.permacode.server.leader;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Lease;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.protocol.Reply;
import dev.permacode.records.Command;
import dev.permacode.records.ErasedPlaces;
import dev.permacode.records.ErasureList;
import dev.permacode.records.Frame;
import dev.permacode.records.PurgeTerm;
import dev.permacode.records.StoredHead;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.catalog.ErasedIds;
import dev.permacode.server.legacy.DatedErasures;
import dev.permacode.server.witness.ErasureFiles;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Keeps the catalog's erasures and the witness's lists the same. An erasure is first a list in the
 * witness, and from then on nothing calls it off. For each dictionary and list of its origin:
 *
 * <ul>
 *   <li>Only the witness has it. Leases name it, so nodes hide its strings. The keeper commits it,
 *       unless the dictionary is stopped or a fresh restore: then the catalog notes that it is
 *       lacked.
 *   <li>Only the catalog has it, since an earlier release erased or the witness is new. The keeper
 *       writes the list or, if this history has only a part of it, marks it as lost.
 *   <li>Both have it, and it is <em>settled</em>.
 * </ul>
 */
public final class ErasureKeeper {
  private static final System.Logger LOG = System.getLogger(ErasureKeeper.class.getName());
  private static final Duration TICK = Duration.ofMillis(500);
  private static final Duration RETRY_AFTER = Duration.ofSeconds(2);
  private static final Duration LONGEST_IDLE = Duration.ofSeconds(30);

  /** A lease rests on a listing that is no older, unless the witness is in trouble. */
  private static final Duration RECENT = Duration.ofSeconds(1);

  private static final Duration PATIENCE = Duration.ofMillis(400);
  private static final Duration LONG_PATIENCE = Duration.ofMillis(1500);

  /** How often {@link #idOf} may have passed on to another id. */
  private static final int MOST_IDS_OF_A_LIST = 64;

  private static final String LACKS_DATED =
      "The dictionary has lost an erasure by an earlier release, which wrote no list, so any value may be an erased one. Put the newest folders back, or resume it with --erase-again and repeat the erasure.";

  private final Office office;
  private final Catalog catalog;
  private final Pulses pulses;
  private final WitnessKeeper witness;
  private final ErasureFiles files;
  private final ListWatch watch;
  private final SharedWork<LoadState> erasing;

  private final SharedWork<Boolean> settling;
  private final SharedWork<byte[]> passingOn;

  /** The lists that a request is carrying out, in its credential's name. */
  private final Set<Long> beingErased = ConcurrentHashMap.newKeySet();

  /** The lists that a node has asked for and that the last read failed on, with the reason. */
  private final Map<CatalogRequest.ReadList, String> unreadable = new ConcurrentHashMap<>();

  /** Whether such a request has failed, and so may have left its list. */
  private volatile boolean hasLeftWork;

  private long lastLookJudged;
  private String lastTrouble = "";

  ErasureKeeper(Office office, Pulses pulses, WitnessKeeper witness, ErasureFiles files) {
    this.office = office;
    this.catalog = office.catalog;
    this.pulses = pulses;
    this.witness = witness;
    this.files = files;
    this.watch = new ListWatch(office, files);
    this.erasing = new SharedWork<>(office.scheduler);

    this.settling = new SharedWork<>(office.scheduler);
    this.passingOn = new SharedWork<>(office.scheduler);
  }

  /** Only a leader that has just heard from a majority can say that nothing has changed. */
  public Lease lease(long dictionary) {
    office.barrier();
    Optional<ListWatch.Look> look =
        watch.renewedIfOlder(RECENT, watch.last().isEmpty() ? LONG_PATIENCE : PATIENCE);
    witness.awaitFirstRound();
    synchronized (catalog) {
      if (!catalog.has(dictionary)) {
        return Lease.OF_A_DROPPED_ONE;
      }
      DictionarySpec spec = specOf(dictionary);
      ErasureFiles.Listing listing =
          look.map(ListWatch.Look::listing).orElse(ErasureFiles.Listing.EMPTY);
      Duration holds = Lease.LONGEST;
      if (catalog.state(dictionary).isUnresumedRestore()) {
        // Only the witness tells a standby of its original's erasures.
        holds =
            look.filter(ListWatch.Look::isTheClusters)
                .map(it -> Lease.LONGEST.minus(office.scheduler.since(it.startNanos())))
                .orElse(Duration.ZERO);
      }
      String whyNot = "";
      if (!holds.isPositive()) {
        whyNot =
            "A restore that is not resumed decodes only while the leader can read the witness, which tells of its original's erasures. See 'permacode status'.";
      } else if (catalog.state(dictionary).isStopped()
          && lacksDated(spec, witness.otherHistories(false), listing)) {
        whyNot = LACKS_DATED;
      }
      long erasure = catalog.lastErasure(dictionary);
      return new Lease(
          (whyNot.isEmpty() ? holds : RECENT).toMillis(),
          spec.formerNames().size(),
          false,
          erasure,
          catalog.lineage(dictionary).eraOf(erasure),
          toArray(lacked(spec, listing)),
          whyNot);
    }
  }

  public Reply.Blocks read(CatalogRequest.ReadList wanted) {
    return new Reply.Blocks(
        List.of(
            passingOn.await(
                wanted,
                () -> Frame.encode(ErasureList.class, readAndNote(wanted)),
                PermacodeException.unavailable(
                    "The leader has yet to read the list from the witness."))));
  }

  private ErasureList readAndNote(CatalogRequest.ReadList wanted) {
    try {
      ErasureList list = files.read(wanted.origin(), wanted.id());
      unreadable.remove(wanted);
      return list;
    } catch (PermacodeException e) {
      if (unreadable.put(wanted, e.getMessage()) == null) {
        LOG.log(Level.WARNING, e.getMessage());
      }
      throw e;
    }
  }

  private DictionarySpec specOf(long dictionary) {
    return catalog.topology().layout(dictionary).spec();
  }

  private static long[] toArray(Set<Long> ids) {
    return ids.stream().mapToLong(id -> id).toArray();
  }

  private Set<Long> lacked(DictionarySpec spec, ErasureFiles.Listing listing) {
    Set<Long> lists = listing.lists(spec.origin());
    synchronized (catalog) {
      lists.addAll(catalog.lackedLists(spec.id()));
      if (catalog.state(spec.id()).isStopped()) {
        lists.addAll(lastListsOf(spec, witness.otherHistories(false)));
        lists.addAll(listing.lost(spec.origin()));
      }
      lists.removeAll(catalog.erasureLists(spec.id()));
    }
    return lists;
  }

  /** The witness's entries name these, even if it has lost the lists themselves. */
  private static Set<Long> lastListsOf(DictionarySpec spec, List<Reached> histories) {
    return histories.stream()
        .filter(it -> it.origin() == spec.origin() && it.lastList() != 0)
        .map(Reached::lastList)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Whether a version may be added. A stopped catalog may yet be put aside, and a fresh restore
   * must stay its backup's.
   */
  private boolean mayCommit(long dictionary) {
    return !catalog.state(dictionary).isStopped()
        && !catalog.state(dictionary).isUnresumedRestore();
  }

  /** Returns once it is committed. */
  LoadState erase(CatalogRequest.Erase request) {
    refuseUnlessErasable(request);
    long within = request.purgeWithinMillis();
    PurgeTerm term = new PurgeTerm(within, office.scheduler.now().toEpochMilli() + within);
    ErasedPlaces places =
        new ErasedPlaces(request.shards(), request.positions())
            .withTerm(Optional.of(term).filter(_ -> within > 0));

    return erasing.await(
        List.of(
            request.dictionary(),
            request.at(),
            Digests.fold(places.digest(), request.absent()),
            within),
        () -> erase(request, places),
        PermacodeException.unavailable("The erasure is still being written down.").afterChange());
  }

  private LoadState erase(CatalogRequest.Erase request, ErasedPlaces unnamed) {
    long dictionary = request.dictionary();
    ErasureList list =
        new ListedStrings(office, pulses, dictionary, request.at())
            .listOf(unnamed)
            .withAbsent(request.absent());
    ErasedPlaces places = unnamed.ofList(idOf(dictionary, list, unnamed));
    if (catalog.erasedBy(dictionary, places.list()).isEmpty()) {
      ShardRoom.requireRoomToErase(catalog.topology(), dictionary, pulses);
    }
    // Again, since that may have taken long, and there is no way back from the list.
    refuseUnlessErasable(request);
    beingErased.add(places.list());
    try {
      return Proposed.get(() -> listAndCommit(request, list, places));
    } catch (PermacodeException e) {
      hasLeftWork = true;
      throw e;
    } finally {
      beingErased.remove(places.list());
    }
  }

  private LoadState listAndCommit(
      CatalogRequest.Erase request, ErasureList list, ErasedPlaces places) {
    long origin = specOf(request.dictionary()).origin();
    files.add(origin, places.list(), list);
    ListWatch.Look look = watch.afresh();
    if (!look.isTheClusters() || !look.listing().lists(origin).contains(places.list())) {
      throw witness.whyLoadsWait();
    }
    return commit(request.dictionary(), request.at(), places, request.credential());
  }

  private void refuseUnlessErasable(CatalogRequest.Erase request) {
    long dictionary = request.dictionary();
    requireCurrentCatalog(dictionary);
    // It throws for one that has been dropped, which no version is in either.
    String name = specOf(dictionary).name();
    if (catalog.state(dictionary).isUnresumedRestore()) {
      throw new PermacodeException(
          PermacodeException.Kind.HALTED,
          "'%1$s' is a restore that has not been resumed. Erase from its original, and this copy hides the values too. Or first run 'permacode resume %1$s'."
              .formatted(name));
    } else if (!catalog.knows(dictionary, request.at())) {
      throw request.at().notInThisHistory();
    }
    new ErasedIds(catalog, dictionary).requireNoStraysSince(request.at().version());
  }

  /**
   * The witness may show that the catalog is an old one, or that another cluster has taken over.
   */
  private void requireCurrentCatalog(long dictionary) {
    office.barrier();
    boolean lacksWitness = witness.checkIfMissing();
    catalog.refuseIfClosed(dictionary);
    if (lacksWitness) {
      throw witness.whyLoadsWait();
    }
  }

  /**
   * Its digest, unless another history's like list was committed here before all of its codes were
   * given.
   */
  private long idOf(long dictionary, ErasureList list, ErasedPlaces places) {
    long id = list.digest() | 1;
    while (catalog
        .erasedBy(dictionary, id)
        .filter(it -> it.digest() != places.digest())
        .isPresent()) {
      id = Digests.mix(id) | 1;
    }
    return id;
  }

  private LoadState commit(long dictionary, Head at, ErasedPlaces places, String credential) {
    Command.Erase command =
        new Command.Erase(
            dictionary,
            StoredHead.of(at),
            places,
            office.era,
            office.scheduler.now().toEpochMilli(),
            credential,
            false);
    office.turn(dictionary).run(() -> office.await(office.submitInThisTerm(command)));
    pulses.hurry();
    witness.hurry();
    catalog.refuseIfClosed(dictionary);
    return catalog.committed(dictionary, places.loadId()).orElseThrow(at::notInThisHistory);
  }

  /** If the witness is slow, the listing that an earlier try of the request began will do. */
  private ErasureFiles.Listing listForARequest() {
    return watch
        .renewedIfOlder(Duration.ZERO, LONG_PATIENCE)
        .filter(it -> office.scheduler.since(it.startNanos()).compareTo(LONGEST_IDLE) < 0)
        .orElseThrow(
            () ->
                PermacodeException.unavailable(
                    "The leader has yet to list the erasures in the witness."))
        .listing();
  }

  /** For a backup that is about to be restored, as in {@link DatedErasures#newestUnlisted}. */
  long newestUnlisted(DictionarySpec spec) {
    return DatedErasures.newestUnlisted(
        spec, catalog, witness.otherHistories(true), listForARequest().marks(spec.origin()));
  }

  private boolean lacksDated(
      DictionarySpec spec, List<Reached> others, ErasureFiles.Listing listing) {
    return DatedErasures.newestUnlisted(spec, catalog, others, listing.marks(spec.origin()))
        > catalog.alteredRule(spec.id()).erasedMillis();
  }

  /** Before a restore serves reads: notes the last list of each other copy. */
  void noteListsOfOtherCopies(long dictionary) {
    Set<Long> lists = lastListsOf(specOf(dictionary), witness.otherHistories(true));
    watch.last().ifPresent(it -> lists.addAll(it.listing().lost(specOf(dictionary).origin())));
    if (!catalog.lackedLists(dictionary).containsAll(lists)) {
      office.propose(new Command.NoteLists(dictionary, toArray(lists), new long[0]));
    }
  }

  /** Whether it is known to lack an erasure that no list in the witness can bring back. */
  boolean lacksUnlisted(DictionarySpec spec, boolean isFreshRestore) {
    ErasureFiles.Listing listing = listForARequest();
    List<Reached> others = witness.otherHistories(isFreshRestore);
    Set<Long> lacked = lacked(spec, listing);
    if (isFreshRestore) {
      lacked.addAll(lastListsOf(spec, others));
      lacked.addAll(listing.lost(spec.origin()));
      lacked.removeAll(catalog.erasureLists(spec.id()));
    }
    return !listing.lists(spec.origin()).containsAll(lacked) || lacksDated(spec, others, listing);
  }

  /** After a resume: returns once its lists are settled, as far as they can be while it is held. */
  void settle(DictionarySpec spec, boolean givesUpLostLists) {
    Proposed.run(
        () ->
            settling.await(
                List.of(
                    spec.id(), catalog.lineage(spec.id()).resumptions().size(), givesUpLostLists),
                () -> {
                  ListWatch.Look look = watch.afresh();
                  if (!look.isTheClusters()) {
                    throw witness.whyLoadsWait();
                  }
                  Set<Long> lost = catalog.lackedLists(spec.id());
                  lost.removeAll(look.listing().lists(spec.origin()));
                  if (givesUpLostLists && !lost.isEmpty()) {
                    office.propose(new Command.NoteLists(spec.id(), new long[0], toArray(lost)));
                  }
                  tend(spec, look.listing());
                  witness.requireRecordOf(spec.id());
                  return true;
                },
                PermacodeException.unavailable(
                    "It is resumed, and its erasures are still being brought up to date.")));
  }

  /** Runs for as long as the office is held. */
  void run() {
    while (office.isHeld()) {
      boolean hasFailed = !tendAll();
      if (hasFailed) {
        office.scheduler.sleep(RETRY_AFTER);
      }
      Deadline idle = new Deadline(office.scheduler, hasFailed ? Duration.ZERO : LONGEST_IDLE);
      while (office.isHeld() && !idle.passed() && !watch.news.await(this::hasWork, TICK)) {
        office.rest.await();
      }
    }
  }

  /** Each listing that a lease has caused is judged once. */
  private boolean hasWork() {
    ListWatch.Look look =
        watch.last().filter(it -> it.isTheClusters() && it.number() > lastLookJudged).orElse(null);
    if (look != null
        && catalog.topology().layouts().stream()
            .noneMatch(it -> hasWork(it.spec(), look.listing()))) {
      lastLookJudged = look.number();
      return hasLeftWork;
    }
    return look != null || hasLeftWork;
  }

  private boolean hasWork(DictionarySpec spec, ErasureFiles.Listing listing) {
    synchronized (catalog) {
      if (!catalog.has(spec.id()) || catalog.state(spec.id()).hasNeverBeenWhole()) {
        return false;
      }
      Set<Long> lacked = lacked(spec, listing);
      lacked.removeAll(beingErased);
      return !(mayCommit(spec.id())
              ? lacked.isEmpty()
              : catalog.lackedLists(spec.id()).containsAll(lacked))
          || (!catalog.state(spec.id()).isRestoring() && !isListed(spec, listing));
    }
  }

  private boolean isListed(DictionarySpec spec, ErasureFiles.Listing listing) {
    Set<Long> unlisted = unlisted(spec, listing);
    return unlisted.isEmpty()
        ? markToWrite(spec, listing).isEmpty()
        : unlisted.stream().allMatch(id -> catalog.keepsToItself(spec.id(), id));
  }

  /** The oldest first. */
  private Set<Long> unlisted(DictionarySpec spec, ErasureFiles.Listing listing) {
    Set<Long> unlisted = catalog.erasureLists(spec.id());
    unlisted.removeAll(listing.lists(spec.origin()));
    unlisted.removeAll(listing.lost(spec.origin()));
    return unlisted;
  }

  /** For status. It asks the witness only if the catalog leaves a doubt. */
  List<String> problems() {
    return Stream.concat(unwrittenLists().stream(), stoppedDecodes().stream()).toList();
  }

  /** The dictionaries that lack an erasure, and can't tell which values it hides. */
  private List<String> stoppedDecodes() {
    List<String> problems = new ArrayList<>();
    for (Layout layout : catalog.topology().layouts()) {
      DictionarySpec spec = layout.spec();
      if (!unreadable.isEmpty() || whyUnknown(spec, ErasureFiles.Listing.EMPTY).isPresent()) {
        watch
            .renewedIfOlder(RECENT, PATIENCE)
            .filter(ListWatch.Look::isTheClusters)
            .map(ListWatch.Look::listing)
            .flatMap(it -> whyUnknown(spec, it).or(() -> whyUnreadable(spec, it)))
            .ifPresent(why -> problems.add("'%s' decodes nothing. %s".formatted(spec.name(), why)));
      }
    }
    return problems;
  }

  private Optional<String> whyUnknown(DictionarySpec spec, ErasureFiles.Listing listing) {
    synchronized (catalog) {
      if (!catalog.has(spec.id()) || catalog.state(spec.id()).hasNeverBeenWhole()) {
        return Optional.empty();
      } else if (!listing.lists(spec.origin()).containsAll(lacked(spec, listing))) {
        return Optional.of(
            "It lacks an erasure whose list the witness has lost, so any value may be an erased one. Put the list back into the witness's erasures/, or run 'permacode resume %s --erase-again' and repeat the erasure."
                .formatted(spec.name()));
      }
      return catalog.state(spec.id()).isStopped()
              && lacksDated(spec, witness.otherHistories(false), listing)
          ? Optional.of(LACKS_DATED)
          : Optional.empty();
    }
  }

  /** Reads the list again, since the nodes ask no more once they can read it themselves. */
  private Optional<String> whyUnreadable(DictionarySpec spec, ErasureFiles.Listing listing) {
    Set<Long> lacked;
    synchronized (catalog) {
      lacked = catalog.has(spec.id()) ? lacked(spec, listing) : Set.of();
    }
    for (long id : lacked) {
      CatalogRequest.ReadList list = new CatalogRequest.ReadList(spec.origin(), id);
      try {
        if (unreadable.containsKey(list)) {
          read(list);
        }
      } catch (PermacodeException stillUnread) {
        return Optional.ofNullable(unreadable.get(list));
      }
    }
    return Optional.empty();
  }

  /** The dictionaries whose erasures a restore could still undo. */
  private List<String> unwrittenLists() {
    if (unlistedIn(ErasureFiles.Listing.EMPTY).isEmpty()) {
      return List.of();
    }
    return unlistedIn(
            watch
                .renewedIfOlder(RECENT, PATIENCE)
                .map(ListWatch.Look::listing)
                .orElse(ErasureFiles.Listing.EMPTY))
        .stream()
        .map(
            name ->
                "The witness lacks the lists of some erasures of '%s'. The leader is writing them, which needs a replica of each shard. Until then, don't drop it, or restore an older backup of it."
                    .formatted(name))
        .toList();
  }

  private List<String> unlistedIn(ErasureFiles.Listing listing) {
    synchronized (catalog) {
      return catalog.topology().layouts().stream()
          .map(Layout::spec)
          .filter(it -> !catalog.state(it.id()).isRestoring() && !isListed(it, listing))
          .map(DictionarySpec::name)
          .toList();
    }
  }

  private OptionalLong markToWrite(DictionarySpec spec, ErasureFiles.Listing listing) {
    return LongStream.of(catalog.alteredRule(spec.id()).erasedMillis())
        .filter(millis -> millis > 0)
        .map(millis -> DatedErasures.markOf(spec.id(), millis))
        .filter(mark -> !listing.marks(spec.origin()).contains(mark))
        .findAny();
  }

  /** Returns whether nothing failed. One dictionary's trouble holds up no other. */
  private boolean tendAll() {
    hasLeftWork = false;
    String trouble = "";
    try {
      ListWatch.Look look = watch.afresh();
      boolean hasWritten = false;
      for (Layout layout :
          look.isTheClusters() ? catalog.topology().layouts() : List.<Layout>of()) {
        try {
          if (hasWork(layout.spec(), look.listing())) {
            hasWritten = true;
            tend(layout.spec(), look.listing());
          }
        } catch (PermacodeException e) {
          trouble =
              "The erasures of '%s' are not yet up to date. %s"
                  .formatted(layout.spec().name(), e.getMessage());
        }
      }
      if (hasWritten) {
        watch.afresh();
      }
    } catch (PermacodeException theWitnessKeeperTells) {
      return false;
    }
    if (!trouble.isEmpty() && !trouble.equals(lastTrouble) && office.isHeld()) {
      LOG.log(Level.WARNING, trouble);
    }
    lastTrouble = trouble;
    return trouble.isEmpty();
  }

  private void tend(DictionarySpec spec, ErasureFiles.Listing listing) {
    long dictionary = spec.id();
    Set<Long> lacked = lacked(spec, listing);
    lacked.removeAll(beingErased);
    if (!catalog.lackedLists(dictionary).containsAll(lacked)) {
      office.propose(new Command.NoteLists(dictionary, toArray(lacked), new long[0]));
    }
    if (!catalog.state(dictionary).isRestoring()) {
      writeLists(spec, listing);
    }
    for (long id : mayCommit(dictionary) ? lacked : Set.<Long>of()) {
      new Hearing(office, pulses).awaitSightings();
      requireCurrentCatalog(dictionary);
      if (catalog.erasedBy(dictionary, id).isEmpty()) {
        Head head = catalog.head(dictionary);
        commit(
            dictionary,
            head,
            new ListedStrings(office, pulses, dictionary, head)
                .placesOf(files.read(spec.origin(), id))
                .ofList(id),
            "");
      }
    }
  }

  /** The oldest first, so that the last one's list vouches for all. */
  private void writeLists(DictionarySpec spec, ErasureFiles.Listing listing) {
    Set<Long> unlisted = unlisted(spec, listing);
    boolean keepsSome = unlisted.removeIf(id -> catalog.keepsToItself(spec.id(), id));
    for (long id : unlisted) {
      ErasedPlaces places =
          catalog
              .erasedBy(spec.id(), id)
              .orElseThrow(() -> PermacodeException.unavailable("The catalog is being rebuilt."));
      ErasureList list =
          new ListedStrings(office, pulses, spec.id(), catalog.head(spec.id())).listOf(places);
      (places.list() == 0 ? Optional.of(list) : asFirstWritten(id, list))
          .ifPresentOrElse(
              it -> files.add(spec.origin(), id, it), () -> files.markLost(spec.origin(), id));
    }
    if (!keepsSome) {
      markToWrite(spec, listing).ifPresent(mark -> files.mark(spec.origin(), mark));
    }
  }

  /**
   * Leaves out the codes that were retired after the erasure. It is empty if this history lacks
   * some of the list's strings or retired ranges.
   */
  private static Optional<ErasureList> asFirstWritten(long id, ErasureList now) {
    return IntStream.rangeClosed(0, now.retired().size())
        .mapToObj(now::withFirstRetired)
        .filter(it -> isNamedBy(id, it))
        .findFirst();
  }

  private static boolean isNamedBy(long id, ErasureList list) {
    return LongStream.iterate(list.digest() | 1, it -> Digests.mix(it) | 1)
        .limit(MOST_IDS_OF_A_LIST)
        .anyMatch(it -> it == id);
  }
}
