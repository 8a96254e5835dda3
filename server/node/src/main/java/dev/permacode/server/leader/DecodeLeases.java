package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Lease;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.wire.FormatLevel;
import dev.permacode.records.Closure;
import dev.permacode.records.ErasureList;
import dev.permacode.records.Frame;
import dev.permacode.server.catalog.Catalog;
import dev.permacode.server.witness.ErasureFiles;
import dev.permacode.server.witness.ToldErasures;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Tells the nodes for how long they may decode, and which erasures' lists they must hide meanwhile.
 * It tells {@code status} whatever stands in the way.
 *
 * <p>The catalog may be from old disks, and lack erasures. So a lease to decode rests on a recent
 * listing of the witness, or on the voters' word that they can have forgotten nothing. That word
 * says nothing of another cluster's erasures, so it is of no use to a dictionary that has a
 * standby.
 */
public final class DecodeLeases {
  private static final System.Logger LOG = System.getLogger(DecodeLeases.class.getName());

  /** A lease rests on a listing that is no older, unless the witness is in trouble. */
  private static final Duration RECENT = Duration.ofSeconds(1);

  private static final Duration PATIENCE = Duration.ofMillis(400);

  private static final String LACKS_DATED =
      "The dictionary has lost an erasure by an earlier release, which wrote no list, so any value may be an erased one. Put the newest folders back, or resume it with --erase-again and repeat the erasure.";

  private static final String UNREAD =
      "The leader has not read the witness lately, and only that tells whether the catalog lacks an erasure, as after a restore of the disks. See 'permacode status'.";

  private static final String HAS_A_STANDBY =
      "A dictionary that has a standby decodes only while the leader can read the witness, since the standby may have taken over and erased values. See 'permacode status'.";

  private final Office office;
  private final Pulses pulses;
  private final Catalog catalog;
  private final WitnessKeeper witness;
  private final ErasureFiles files;
  private final ListWatch watch;
  private final ListGaps gaps;
  private final SharedWork<byte[]> passingOn;

  /** The lists that a node has asked for and that the last read failed on, with the reason. */
  private final Map<CatalogRequest.ReadList, String> unreadable = new ConcurrentHashMap<>();

  DecodeLeases(
      Office office, Pulses pulses, WitnessKeeper witness, ErasureFiles files, ListWatch watch) {
    this.office = office;
    this.pulses = pulses;
    this.catalog = office.catalog;
    this.witness = witness;
    this.files = files;
    this.watch = watch;
    this.gaps = new ListGaps(catalog, witness);
    this.passingOn = new SharedWork<>(office.scheduler);
  }

  /** Only a leader that has just ruled out a successor can say that nothing has changed. */
  public Lease lease(long dictionary) {
    var _ =
        watch.renewedIfOlder(RECENT, watch.last().isEmpty() ? ListWatch.LONG_PATIENCE : PATIENCE);
    witness.awaitFirstRound();
    Optional<ListWatch.Look> sound = watch.lastSound();
    boolean hasJudged = witness.hasJudged();
    boolean votersVouch = doVotersVouch();
    synchronized (catalog) {
      if (!catalog.has(dictionary)) {
        return Lease.OF_A_DROPPED_ONE;
      }
      DictionarySpec spec = catalog.topology().layout(dictionary).spec();
      ErasureFiles.Listing listing =
          sound.map(ListWatch.Look::listing).orElse(ErasureFiles.Listing.EMPTY);
      Duration holds = Lease.LONGEST;
      boolean isStopped = catalog.state(dictionary).isStopped();
      boolean hasRival = catalog.state(dictionary).closure().filter(Closure::hasRival).isPresent();
      String whyNot = "";
      if (hasRival || catalog.state(dictionary).isUnresumedRestore()) {
        // Only the witness tells of the erasures in the copy that takes loads.
        holds = leftOf(sound.filter(it -> it.isTheClusters() && hasJudged));
        if (!holds.isPositive()) {
          whyNot =
              hasRival
                  ? "A dictionary that another cluster has stopped decodes only while the leader can read the witness, which tells of that cluster's erasures. See 'permacode status'."
                  : "A restore that is not resumed decodes only while the leader can read the witness, which tells of its original's erasures. See 'permacode status'.";
        }
      } else if (isStopped || !votersVouch) {
        holds = leftOf(sound.filter(_ -> hasJudged));
        whyNot = holds.isPositive() ? "" : UNREAD;
      } else if (catalog.withStandbys().contains(dictionary)) {
        holds = leftOf(sound);
        whyNot = holds.isPositive() ? "" : HAS_A_STANDBY;
      }
      Optional<String> refusal =
          whyNot.isEmpty() && (isStopped || gaps.isOnAnotherWitness(spec, listing))
              ? whyUnknown(spec, listing)
              : Optional.empty();
      whyNot = refusal.orElse(whyNot);
      long erasure = catalog.lastErasure(dictionary);
      return new Lease(
          (whyNot.isEmpty() ? holds : RECENT).toMillis(),
          spec.formerNames().size(),
          false,
          erasure,
          catalog.lineage(dictionary).eraOf(erasure),
          ListGaps.toArray(gaps.lacked(spec, listing)),
          whyNot,
          refusal.isPresent());
    }
  }

  /**
   * Whether most voters have matched the witness since they last started. Whatever was confirmed
   * later is in the log of one of those, and so nobody leads without it. It is asked each time,
   * since a leader may wake from a pause to voters that have gone back to its term.
   */
  private boolean doVotersVouch() {
    List<Address> voters = office.consensus.voters();
    long matched =
        voters.stream()
            .flatMap(voter -> pulses.recentHealthAt(voter).stream())
            .filter(Reply.Health::matchedWitness)
            .count();
    return matched > voters.size() / 2 && !watch.clock.hasLeaptWithin(pulses.longestSilence());
  }

  /** A lease that rests on a listing runs from that listing's start. */
  private Duration leftOf(Optional<ListWatch.Look> look) {
    return look.map(it -> Lease.LONGEST.minus(watch.clock.since(it.leaseStartNanos())))
        .orElse(Duration.ZERO);
  }

  public Reply.Blocks read(CatalogRequest.ReadList wanted) {
    return new Reply.Blocks(
        List.of(
            passingOn.await(
                wanted,
                () -> Frame.encode(ErasureList.class, readAndNote(wanted), FormatLevel.newest()),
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

  /** For status. It asks the witness only if the catalog leaves a doubt. */
  List<String> problems() {
    return Stream.concat(unwrittenLists().stream(), stoppedDecodes().stream()).toList();
  }

  /** The dictionaries that lack an erasure, and can't tell which values it hides. */
  private List<String> stoppedDecodes() {
    List<String> problems = new ArrayList<>();
    for (Layout layout : catalog.topology().layouts()) {
      DictionarySpec spec = layout.spec();
      if (!unreadable.isEmpty()
          || catalog.state(spec.id()).isUnresumedRestore()
          || whyUnknown(spec, ErasureFiles.Listing.EMPTY).isPresent()) {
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
      } else if (gaps.isOnAnotherWitness(spec, listing)) {
        return Optional.of(ToldErasures.ORIGINAL_IS_UNKNOWN);
      } else if (!listing.lists(spec.origin()).containsAll(gaps.lacked(spec, listing))) {
        return Optional.of(
            "It lacks an erasure whose list the witness has lost, so any value may be an erased one. Put the list back into the witness's erasures/, or run 'permacode resume %s --erase-again' and repeat the erasure."
                .formatted(spec.name()));
      }
      return catalog.state(spec.id()).isStopped()
              && gaps.lacksDated(spec, witness.otherHistories(false), listing)
          ? Optional.of(LACKS_DATED)
          : Optional.empty();
    }
  }

  /** Reads the list again, since the nodes ask no more once they can read it themselves. */
  private Optional<String> whyUnreadable(DictionarySpec spec, ErasureFiles.Listing listing) {
    Set<Long> lacked;
    synchronized (catalog) {
      lacked = catalog.has(spec.id()) ? gaps.lacked(spec, listing) : Set.of();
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
          .filter(it -> !catalog.state(it.id()).isRestoring() && !gaps.isListed(it, listing))
          .map(DictionarySpec::name)
          .toList();
    }
  }
}
