package dev.permacode.server.leader;

import dev.permacode.core.Digests;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.CatalogRequest.Absent;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.LoadState;
import dev.permacode.core.values.Prints;
import dev.permacode.records.Command;
import dev.permacode.records.ErasedPlaces;
import dev.permacode.records.ErasureList;
import dev.permacode.records.PurgeTerm;
import dev.permacode.records.StoredHead;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.catalog.ErasedIds;
import dev.permacode.server.leader.ValueLists.Part;
import dev.permacode.server.witness.ErasureFiles;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/** Carries out an admin's erasure: first its list in the witness, and then its version. */
final class EraseRequests {
  /** How often {@link #idOf} may have passed on to another id, as a daily job can make it do. */
  private static final int MOST_IDS_OF_A_LIST = 1 << 16;

  /** The lists that a request is carrying out, in its credential's name. */
  final Set<Long> beingErased = ConcurrentHashMap.newKeySet();

  /** Whether such a request has failed, and so may have left its list. */
  volatile boolean hasLeftWork;

  private final Office office;
  private final Catalog catalog;
  private final Pulses pulses;
  private final WitnessKeeper witness;
  private final ErasureFiles files;
  private final ListWatch watch;
  private final SharedWork<LoadState> erasing;

  EraseRequests(
      Office office, Pulses pulses, WitnessKeeper witness, ErasureFiles files, ListWatch watch) {
    this.office = office;
    this.catalog = office.catalog;
    this.pulses = pulses;
    this.witness = witness;
    this.files = files;
    this.watch = watch;
    this.erasing = new SharedWork<>(office.scheduler);
  }

  /**
   * Returns once it is committed. One of no values is answered with the last erasure, unless that
   * has a longer term.
   */
  LoadState erase(CatalogRequest.Erase request) {
    refuseUnlessErasable(request);
    long places = new ErasedPlaces(request.shards(), request.positions()).digest();
    return erasing.await(
        List.of(
            request.dictionary(),
            request.at(),
            Digests.fold(places, request.absent()),
            request
                .lost()
                .map(
                    it ->
                        Digests.fold(
                            0,
                            it.prints().stream()
                                .mapToLong(each -> Prints.read(each).exact().high())
                                .toArray())),
            request.purgeWithinMillis()),
        () -> carryOut(request),
        PermacodeException.unavailable("The erasure is still being written down.").afterChange());
  }

  /** It takes as long as the nodes and the witness do, so no request's own thread may call it. */
  LoadState carryOut(CatalogRequest.Erase request) {
    long dictionary = request.dictionary();
    Optional<ErasedPlaces> last = catalog.erasedBy(dictionary, catalog.lastErasureList(dictionary));
    boolean hastens =
        last.flatMap(ErasedPlaces::term)
            .filter(it -> it.withinMillis() > request.purgeWithinMillis())
            .isPresent();
    boolean isEmpty =
        request.positions().length + request.absent().length == 0 && request.lost().isEmpty();
    if (isEmpty && last.isPresent() && !hastens) {
      String loadId = catalog.version(dictionary, catalog.lastErasure(dictionary)).loadId();
      return catalog.committed(dictionary, loadId).orElseThrow();
    }
    List<Part> parts =
        partsOf(request).stream()
            .map(
                it ->
                    new Part(
                        it.list(),
                        it.places().ofList(idOf(dictionary, it.list(), it.places(), hastens))))
            .toList();
    List<Long> ids = parts.stream().map(it -> it.places().list()).toList();
    if (ids.stream().anyMatch(id -> catalog.erasedBy(dictionary, id).isEmpty())) {
      ShardRoom.requireRoomToErase(catalog.topology(), dictionary, pulses);
    }
    // Again, since that may have taken long, and there is no way back from the list.
    refuseUnlessErasable(request);
    beingErased.addAll(ids);
    try {
      return Proposed.get(() -> listAndCommit(request, parts, ids));
    } catch (PermacodeException e) {
      hasLeftWork = true;
      throw e;
    } finally {
      ids.forEach(beingErased::remove);
    }
  }

  /** A client of format 6 has only 64 bits of each value that it did not find. */
  private List<Part> partsOf(CatalogRequest.Erase request) {
    long within = request.purgeWithinMillis();
    PurgeTerm term = new PurgeTerm(within, office.scheduler.now().toEpochMilli() + within);
    ErasedPlaces places =
        new ErasedPlaces(request.shards(), request.positions())
            .withTerm(Optional.of(term).filter(_ -> within > 0));
    if (catalog.topology().level() >= ValueLists.LEVEL && request.absent().length == 0) {
      return new ValueLists(office, pulses, request.dictionary(), request.at())
          .listsOf(places, request.lost());
    }
    ErasureList list =
        new EarlierLists(office, pulses, request.dictionary(), request.at()).listOf(places);
    return List.of(new Part(list.withAbsent(request.absent()), places));
  }

  /** Returns the newest of their versions. */
  private LoadState listAndCommit(CatalogRequest.Erase request, List<Part> parts, List<Long> ids) {
    long origin = catalog.topology().layout(request.dictionary()).spec().origin();
    parts.forEach(it -> files.add(origin, it.places().list(), it.list()));
    ListWatch.Look look = watch.afresh();
    if (!look.isTheClusters() || !look.listing().lists(origin).containsAll(ids)) {
      throw witness.whyLoadsWait();
    }
    return parts.stream()
        .map(it -> commit(request.dictionary(), request.at(), it.places(), request.credential()))
        .max(Comparator.comparingLong(it -> it.version().version()))
        .orElseThrow();
  }

  private void refuseUnlessErasable(CatalogRequest.Erase request) {
    long dictionary = request.dictionary();
    requireCurrentCatalog(dictionary);
    refuseIfUnresumed(catalog, dictionary);
    for (Head version :
        List.of(request.at(), request.lost().map(Absent::searched).orElse(request.at()))) {
      if (!catalog.knows(dictionary, version)) {
        throw version.notInThisHistory();
      }
    }
    new ErasedIds(catalog, dictionary).requireNoStraysSince(request.at().version());
  }

  static void refuseIfUnresumed(Catalog catalog, long dictionary) {
    // It throws for one that has been dropped, which no version is in either.
    String name = catalog.topology().layout(dictionary).spec().name();
    if (catalog.state(dictionary).isUnresumedRestore()) {
      throw new PermacodeException(
          PermacodeException.Kind.HALTED,
          "'%1$s' is a restore that has not been resumed. Erase from its original, and this copy hides the values too. Or first run 'permacode resume %1$s'."
              .formatted(name));
    }
  }

  /**
   * The witness may show that the catalog is an old one, or that another cluster has taken over.
   */
  void requireCurrentCatalog(long dictionary) {
    office.barrier();
    boolean lacksWitness = witness.checkIfMissing();
    catalog.refuseIfClosed(dictionary);
    if (lacksWitness) {
      throw witness.whyLoadsWait();
    }
  }

  /**
   * A list's ids are a series that starts with its digest. It repeats the last erasure of these
   * places, unless it {@code hastens} bytes that wait, which takes a new version. Another history's
   * like list may have been committed here before all of its codes were given, and is passed over.
   */
  private long idOf(long dictionary, ErasureList list, ErasedPlaces places, boolean hastens) {
    OptionalLong repeated = OptionalLong.empty();
    long id = list.digest() | 1;
    for (Optional<ErasedPlaces> earlier = catalog.erasedBy(dictionary, id);
        earlier.isPresent();
        earlier = catalog.erasedBy(dictionary, id)) {
      if (!hastens && earlier.get().digest() == places.digest()) {
        repeated = OptionalLong.of(id);
      }
      id = Digests.mix(id) | 1;
    }
    return repeated.orElse(id);
  }

  LoadState.Committed commit(long dictionary, Head at, ErasedPlaces places, String credential) {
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

  /** Whether {@link #idOf} may have given the list this id. */
  static boolean isNamedBy(long id, ErasureList list) {
    return LongStream.iterate(list.digest() | 1, it -> Digests.mix(it) | 1)
        .limit(MOST_IDS_OF_A_LIST)
        .anyMatch(it -> it == id);
  }
}
