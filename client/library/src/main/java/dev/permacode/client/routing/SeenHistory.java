package dev.permacode.client.routing;

import dev.permacode.client.routing.StateFile.Sighting;
import dev.permacode.core.protocol.DictionarySpec;
import dev.permacode.core.protocol.Head;
import dev.permacode.core.protocol.Lineage;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;

/**
 * The newest version of a dictionary that this client, or an earlier one with its state folder, has
 * seen. A cluster whose every folder was restored can't tell that it lost versions, but this can.
 */
public final class SeenHistory {
  /** A version that is still the newest is written down again after this, so as not to lapse. */
  private static final Duration RENEW_AFTER = Duration.ofDays(1);

  private final ClientContext context;
  private final AtomicReference<Head> newest;
  private final Optional<StateFile> file;

  /**
   * Each address has its own sighting, since a copy of a cluster elsewhere may go its own way. So
   * has the cluster, which may be reached at other addresses next time.
   */
  private final List<String> places;

  private volatile Map<String, Sighting> lastRead = Map.of();

  SeenHistory(ClientContext context, Head empty, String dictionary, String cluster) {
    this.context = context;
    this.newest = new AtomicReference<>(empty);
    this.file = context.state().map(disk -> new StateFile(context.scheduler(), disk, dictionary));
    Stream<String> addresses = context.addresses().stream().map(Object::toString);
    this.places = Stream.concat(addresses, Stream.of(placeOf(cluster))).toList();
  }

  /** No address has a space. */
  private static String placeOf(String cluster) {
    return "cluster " + cluster;
  }

  /** The identities of the dictionaries of which the state folder has a version in that cluster. */
  public static List<String> dictionariesOf(ClientContext context, String cluster) {
    return context.state().stream()
        .flatMap(disk -> StateFile.dictionariesSeenAt(context.scheduler(), disk, placeOf(cluster)))
        .toList();
  }

  /**
   * The version with the highest code that the state folder tells of, and this history lacks. It
   * counts wherever it was seen, since a move changes both the addresses and the cluster's id.
   */
  public static Optional<Head> highestLost(
      ClientContext context, DictionarySpec spec, Lineage history) {
    // A restored dictionary answers for its original's codes too.
    return history.highestLostOf(
        Stream.of(spec.identity(), spec.originalIdentity())
            .distinct()
            .flatMap(
                identity ->
                    context.state().stream()
                        .map(disk -> new StateFile(context.scheduler(), disk, identity).read()))
            .flatMap(stored -> stored.values().stream().map(Sighting::head))
            .filter(it -> it.version() > 0)
            .toList());
  }

  private Stream<Head> headsHere(Map<String, Sighting> stored) {
    return places.stream().flatMap(at -> Stream.ofNullable(stored.get(at))).map(Sighting::head);
  }

  /** About how many strings the dictionary had when this client last looked. */
  public long strings(DictionarySpec spec) {
    return newest.get().size() - spec.emptyHead().size();
  }

  public long newestVersion() {
    return newest.get().version();
  }

  /** The versions that the cluster must account for. Take them before asking it. */
  public List<Head> heads() {
    Map<String, Sighting> stored = file.map(StateFile::read).orElse(Map.of());
    lastRead = stored;
    return Stream.concat(Stream.of(newest.get()), headsHere(stored))
        .filter(head -> head.version() > 0)
        .distinct()
        .toList();
  }

  /** A head from a lost history stays until an operator has given it up. */
  public Lineage note(Lineage lineage) {
    Head before = newest.getAndUpdate(old -> lineage.accountsFor(old) ? lineage.head() : old);
    if (!before.equals(lineage.head()) && !lastRead.equals(with(lineage, lastRead))) {
      file.ifPresent(it -> it.update(stored -> with(lineage, stored)));
    }
    return lineage;
  }

  private Map<String, Sighting> with(Lineage lineage, Map<String, Sighting> stored) {
    Sighting fresh = new Sighting(lineage.head(), context.scheduler().now());
    Instant due = fresh.at().minus(RENEW_AFTER);
    Map<String, Sighting> next = new TreeMap<>(stored);
    for (String place : places) {
      Sighting old = stored.get(place);
      if (old == null
          || (old.head().equals(fresh.head())
              ? old.at().isBefore(due)
              : lineage.accountsFor(old.head()))) {
        next.put(place, fresh);
      }
    }
    return next;
  }
}
