package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Layout;
import dev.permacode.records.Command;
import dev.permacode.records.ErasedPlaces;
import dev.permacode.records.ErasureList;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.catalog.Reach;
import dev.permacode.server.legacy.DatedErasures;
import dev.permacode.server.witness.ErasureFiles;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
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

  /** Lists are committed in batches of about this many values, which share one search. */
  private static final int VALUES_AT_ONCE = 1 << 18;

  public final DecodeLeases leases;
  public final ErasedPairs pairs;
  final EraseRequests requests;

  private final Office office;
  private final Catalog catalog;
  private final Pulses pulses;
  private final WitnessKeeper witness;
  private final ErasureFiles files;
  private final ListWatch watch;
  private final ListGaps gaps;
  private final Sweeps sweeps;
  private final SharedWork<Boolean> settling;

  private long lastLookJudged;
  private String lastTrouble = "";

  ErasureKeeper(Office office, Pulses pulses, WitnessKeeper witness, ErasureFiles files) {
    this.office = office;
    this.catalog = office.catalog;
    this.pulses = pulses;
    this.witness = witness;
    this.files = files;
    this.watch = new ListWatch(office, files);
    this.gaps = new ListGaps(catalog, witness);
    this.leases = new DecodeLeases(office, pulses, witness, files, watch);
    this.requests = new EraseRequests(office, pulses, witness, files, watch);
    this.pairs = new ErasedPairs(office, files, this::listForARequest);
    this.sweeps = new Sweeps(office, pulses, requests);
    this.settling = new SharedWork<>(office.scheduler);
  }

  /**
   * Whether a version may be added. A stopped catalog may yet be put aside, and a fresh restore
   * must stay its backup's.
   */
  private boolean mayCommit(long dictionary) {
    return !catalog.state(dictionary).isStopped()
        && !catalog.state(dictionary).isUnresumedRestore();
  }

  /** If the witness is slow, the listing that an earlier try of the request began will do. */
  private ErasureFiles.Listing listForARequest() {
    return watch
        .renewedIfOlder(Duration.ZERO, ListWatch.LONG_PATIENCE)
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

  /** Before a restore serves reads: notes the lists that it lacks, and whether it is foreign. */
  void noteListsOfOtherCopies(long dictionary) {
    DictionarySpec spec = catalog.topology().layout(dictionary).spec();
    ErasureFiles.Listing listing =
        watch.last().map(ListWatch.Look::listing).orElse(ErasureFiles.Listing.EMPTY);
    // A mark must not make the folder of a witness that has gone.
    if (catalog.state(dictionary).hasNeverBeenWhole()
        && watch.last().filter(ListWatch.Look::isTheClusters).isPresent()
        && !gaps.told(spec, listing).hasHadOriginal(spec.origin())) {
      files.markForeign(spec.origin(), dictionary);
      if (!listForARequest().isForeign(spec.origin(), dictionary)) {
        throw PermacodeException.unavailable(
            "The leader has yet to list the erasures in the witness.");
      }
    }
    noteLacked(spec, listing);
  }

  /** Before a resume: whether it lacks an erasure that no list in the witness can bring back. */
  boolean lacksUnlisted(DictionarySpec spec, boolean isFreshRestore) {
    ErasureFiles.Listing listing = listForARequest();
    if (!mayCommit(spec.id())) {
      // A resume follows, after which a leader that can't read the witness goes by the catalog.
      noteLacked(spec, listing);
    }
    return !listing.lists(spec.origin()).containsAll(gaps.lacked(spec, listing))
        || gaps.lacksDated(spec, witness.otherHistories(isFreshRestore), listing);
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
                  tend(spec, waive(spec, look.listing(), givesUpLostLists));
                  witness.requireRecordOf(spec.id());
                  return true;
                },
                PermacodeException.unavailable(
                    "It is resumed, and its erasures are still being brought up to date.")));
  }

  /** Writes down what a resume has answered for, and returns a listing that has it. */
  private ErasureFiles.Listing waive(
      DictionarySpec spec, ErasureFiles.Listing listing, boolean givesUpLostLists) {
    Set<Long> lost = new TreeSet<>();
    if (givesUpLostLists) {
      lost.addAll(catalog.lackedLists(spec.id()));
      lost.addAll(gaps.lacked(spec, listing));
      lost.removeAll(listing.lists(spec.origin()));
    }
    Set<Long> waived = gaps.told(spec, listing).namedFor(spec.origin());
    waived.removeIf(list -> !listing.isWaived(spec.origin(), spec.id(), list));
    waived.addAll(lost);
    if (listing.isForeign(spec.origin(), spec.id())) {
      waived.add(ErasureFiles.UNKNOWN_LISTS);
    }
    // For the last resume too, so that restores of its later backups need no word again.
    long[] resumes = Reach.resumptionsOf(catalog.lineage(spec.id()));
    for (long list : waived) {
      files.waive(spec.origin(), spec.id(), list);
      if (resumes.length > 0 && !catalog.state(spec.id()).isUnresumedRestore()) {
        files.waive(spec.origin(), resumes[resumes.length - 1], list);
      }
    }
    if (!lost.isEmpty()) {
      office.propose(new Command.NoteLists(spec.id(), new long[0], ListGaps.toArray(lost)));
    }
    return waived.isEmpty() ? listing : watch.afresh().listing();
  }

  /** Runs for as long as the office is held. */
  void run() {
    while (office.isHeld()) {
      boolean hasFailed = !tendAll();
      sweeps.runIfDue();
      if (hasFailed) {
        office.scheduler.sleep(RETRY_AFTER);
      }
      Deadline idle = new Deadline(office.scheduler, hasFailed ? Duration.ZERO : LONGEST_IDLE);
      while (office.isHeld() && !idle.passed() && !watch.news.await(this::hasWork, TICK)) {
        sweeps.runIfDue();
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
      return requests.hasLeftWork;
    }
    return look != null || requests.hasLeftWork;
  }

  private boolean hasWork(DictionarySpec spec, ErasureFiles.Listing listing) {
    synchronized (catalog) {
      if (!catalog.has(spec.id()) || catalog.state(spec.id()).hasNeverBeenWhole()) {
        return false;
      }
      Set<Long> lacked = gaps.lacked(spec, listing);
      lacked.removeAll(requests.beingErased);
      return !(mayCommit(spec.id())
              ? lacked.isEmpty()
              : catalog.lackedLists(spec.id()).containsAll(lacked))
          || !gaps.unmarked(spec, listing).isEmpty()
          || (!catalog.state(spec.id()).isRestoring() && !gaps.isListed(spec, listing));
    }
  }

  /** Returns whether nothing failed. One dictionary's trouble holds up no other. */
  private boolean tendAll() {
    requests.hasLeftWork = false;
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

  /** Returns the lists that the catalog lacks, once it has noted them. */
  private Set<Long> noteLacked(DictionarySpec spec, ErasureFiles.Listing listing) {
    Set<Long> lacked = gaps.lacked(spec, listing);
    lacked.removeAll(requests.beingErased);
    if (!catalog.lackedLists(spec.id()).containsAll(lacked)) {
      office.propose(new Command.NoteLists(spec.id(), ListGaps.toArray(lacked), new long[0]));
    }
    return lacked;
  }

  private void tend(DictionarySpec spec, ErasureFiles.Listing listing) {
    long dictionary = spec.id();
    Set<Long> lacked = noteLacked(spec, listing);
    // For the nodes that have no catalog, and hear no leader.
    gaps.unmarked(spec, listing).forEach(id -> files.markMissed(spec.origin(), id));
    if (!catalog.state(dictionary).isRestoring()) {
      writeLists(spec, listing);
    }
    Map<Long, ErasureList> batch = new LinkedHashMap<>();
    long values = 0;
    for (long id : mayCommit(dictionary) ? lacked : Set.<Long>of()) {
      ErasureList list;
      try {
        list = files.read(spec.origin(), id);
      } catch (PermacodeException unreadable) {
        commitAll(dictionary, batch);
        throw unreadable;
      }
      batch.put(id, list);
      values += list.count();
      if (values >= VALUES_AT_ONCE) {
        commitAll(dictionary, batch);
        batch.clear();
        values = 0;
      }
    }
    commitAll(dictionary, batch);
  }

  /** The lists come by their ids. */
  private void commitAll(long dictionary, Map<Long, ErasureList> lists) {
    if (lists.isEmpty()) {
      return;
    }
    new Hearing(office, pulses).awaitSightings();
    requests.requireCurrentCatalog(dictionary);
    Head head = catalog.head(dictionary);
    Map<Long, ErasureList> byValue = new LinkedHashMap<>(lists);
    byValue.values().removeIf(it -> it.values().isEmpty());
    Function<ErasureList, ErasedPlaces> ofValues =
        new ValueLists(office, pulses, dictionary, head).placesOf(byValue);
    Function<ErasureList, ErasedPlaces> ofEarlier =
        new EarlierLists(office, pulses, dictionary, head)
            .placesOf(lists.values().stream().filter(it -> it.values().isEmpty()).toList());
    lists.forEach(
        (id, list) -> {
          // Again, since the search may have taken long.
          requests.requireCurrentCatalog(dictionary);
          if (catalog.erasedBy(dictionary, id).isEmpty()) {
            ErasedPlaces places = (list.values().isPresent() ? ofValues : ofEarlier).apply(list);
            requests.commit(dictionary, head, places.ofList(id), "");
          }
        });
  }

  /** The oldest first, so that the last one's list vouches for all. */
  private void writeLists(DictionarySpec spec, ErasureFiles.Listing listing) {
    Set<Long> unlisted = gaps.unlisted(spec, listing);
    boolean keepsSome = unlisted.removeIf(id -> catalog.keepsToItself(spec.id(), id));
    for (long id : unlisted) {
      ErasedPlaces places =
          catalog
              .erasedBy(spec.id(), id)
              .orElseThrow(() -> PermacodeException.unavailable("The catalog is being rebuilt."));
      places
          .kept()
          .map(ErasedPlaces.Kept::list)
          .or(() -> asFirstWritten(spec.id(), id, places))
          .ifPresentOrElse(
              it -> files.add(spec.origin(), id, it), () -> files.markLost(spec.origin(), id));
    }
    if (!keepsSome) {
      gaps.markToWrite(spec, listing).ifPresent(mark -> files.mark(spec.origin(), mark));
    }
  }

  /**
   * Makes the list again from the tombstones. One of format 6 leaves out the codes that were
   * retired after it, and can't be made if this history lacks some of its strings or retired
   * ranges.
   */
  private Optional<ErasureList> asFirstWritten(long dictionary, long id, ErasedPlaces places) {
    Head head = catalog.head(dictionary);
    ErasureList now = new EarlierLists(office, pulses, dictionary, head).listOf(places);
    if (places.list() == 0) {
      return Optional.of(now);
    }
    long version =
        catalog
            .committed(dictionary, places.loadId())
            .orElseThrow(head::notInThisHistory)
            .version()
            .version();
    Stream<ErasureList> byValue =
        catalog.topology().level() < ValueLists.LEVEL
            ? Stream.empty()
            : new ValueLists(office, pulses, dictionary, head)
                .candidatesFor(places, catalog.head(dictionary, version - 1));
    return Stream.concat(
            byValue, IntStream.rangeClosed(0, now.retired().size()).mapToObj(now::withFirstRetired))
        .filter(it -> EraseRequests.isNamedBy(id, it))
        .findFirst();
  }
}
