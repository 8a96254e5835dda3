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

  /** Each has its own sighting, since a copy of a cluster elsewhere may go its own way. */
  private final List<String> addresses;

  private volatile Map<String, Sighting> lastRead = Map.of();

  SeenHistory(ClientContext context, Head empty, String dictionary) {
    this.context = context;
    this.newest = new AtomicReference<>(empty);
    this.file = context.state().map(disk -> new StateFile(context.scheduler(), disk, dictionary));
    this.addresses = context.addresses().stream().map(Object::toString).toList();
  }

  /** The version with the highest code that the state folder tells of, and this history lacks. */
  public static Optional<Head> highestLost(
      ClientContext context, DictionarySpec spec, Lineage history) {
    return history.highestLostOf(
        new SeenHistory(context, spec.emptyHead(), spec.identity()).heads());
  }

  /** The versions that the cluster must account for. Take them before asking it. */
  public List<Head> heads() {
    Map<String, Sighting> stored = file.map(StateFile::read).orElse(Map.of());
    lastRead = stored;
    Stream<Head> remembered =
        addresses.stream().flatMap(at -> Stream.ofNullable(stored.get(at))).map(Sighting::head);
    return Stream.concat(Stream.of(newest.get()), remembered)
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
    for (String address : addresses) {
      Sighting old = stored.get(address);
      if (old == null
          || (old.head().equals(fresh.head())
              ? old.at().isBefore(due)
              : lineage.accountsFor(old.head()))) {
        next.put(address, fresh);
      }
    }
    return next;
  }
}
