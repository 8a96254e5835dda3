package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Permits;
import dev.permacode.core.protocol.Progress;
import dev.permacode.core.protocol.Reply;
import dev.permacode.core.protocol.Reply.Sighting;
import dev.permacode.server.Rounds;
import dev.permacode.storage.Holdings;
import dev.permacode.storage.StoredFile;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;

/** This node's replica of each dictionary, opened when it is first needed. */
final class Replicas implements AutoCloseable {
  /** Even the least heap has this much to spare. */
  private static final long LEAST_ERASURE_BYTES = 1 << 20;

  /** A file takes at least one block. */
  private static final long SMALLEST_LOAD_BYTES = 4096;

  private static final int TURNS_AT_REST = 4;

  private final Machine machine;
  private final CheckLog checks;
  private final Map<Long, Replica> open = new ConcurrentSkipListMap<>();
  private final Permits opening;
  private final Reserve reserve;
  private final Rounds<Replica> roundsAtRest;
  private volatile boolean stopping;
  private volatile boolean diskFull;
  private volatile long freeBytes = Long.MAX_VALUE;
  private volatile Reply.Space space;

  Replicas(Machine machine, CheckLog checks) {
    this.checks = checks;
    this.reserve = new Reserve(machine.scheduler());
    this.machine = machine;
    this.roundsAtRest = new Rounds<>(machine.scheduler(), it -> it.activity, TURNS_AT_REST);
    this.space = new Reply.Space(0, List.of(), machine.memoryBytes(), false, List.of());
    this.opening = new Permits(machine.scheduler(), 1);
  }

  Replica of(long dictionary) {
    Replica replica = open.get(dictionary);
    return replica != null && !isOutdated(replica) ? replica : opening.call(() -> open(dictionary));
  }

  private boolean isOutdated(Replica replica) {
    return replica.provisional && machine.membership().hasJoined();
  }

  /** Gives up a lost version on the leader's word. The replica starts again from its files. */
  void abandon(Sighting version) {
    if (machine.seenVersions().newest(version.dictionary()).equals(Optional.of(version.head()))) {
      opening.run(
          () -> {
            ifOpen(version.dictionary()).ifPresent(this::close);
            machine.seenVersions().forget(version);
          });
    }
  }

  /** Closes the replicas of dictionaries that the catalog has lost. Their files stay. */
  void closeTheLost() {
    if (!lost().isEmpty()) {
      opening.run(() -> lost().forEach(this::close));
    }
  }

  private Collection<Replica> lost() {
    Map<Long, Replica> unlisted = new TreeMap<>(open);
    machine.membership().topology().layouts().forEach(it -> unlisted.remove(it.spec().id()));
    return unlisted.values();
  }

  private boolean isListed(long dictionary) {
    return machine.membership().topology().layouts().stream()
        .anyMatch(l -> l.spec().id() == dictionary);
  }

  /** What this node has seen, less the lost dictionaries whose files an operator has deleted. */
  List<Sighting> evidence(List<Progress> dictionaries) {
    Set<Long> listed = dictionaries.stream().map(Progress::dictionary).collect(Collectors.toSet());
    return machine.seenVersions().evidence().stream()
        .filter(seen -> listed.contains(seen.dictionary()) || hasFiles(seen.dictionary()))
        .toList();
  }

  private boolean hasFiles(long dictionary) {
    return machine.disk().list().stream()
        .anyMatch(
            name ->
                name.startsWith("%016x".formatted(dictionary)) && name.endsWith(StoredFile.SUFFIX));
  }

  private void close(Replica replica) {
    open.remove(replica.shards.spec.id());
    replica.close();
  }

  private Replica open(long dictionary) {
    if (!machine.membership().hasJoined() && !isListed(dictionary)) {
      // The placement that it has borrowed may be older than the dictionary.
      throw PermacodeException.unavailable("It is starting, and waits for the catalog's leader.");
    }
    ifOpen(dictionary).filter(this::isOutdated).ifPresent(this::close);
    Replica opened =
        open.computeIfAbsent(
            dictionary, id -> new Replica(machine, checks, reserve, this::storedBytes, id));
    if (stopping) {
      opened.stopTakingLoads();
    }
    return opened;
  }

  Optional<Replica> ifOpen(long dictionary) {
    return Optional.ofNullable(open.get(dictionary));
  }

  boolean isClosed(Replica replica) {
    return !replica.equals(open.get(replica.shards.spec.id()));
  }

  Collection<Replica> allOpen() {
    return open.values();
  }

  /** For one duty. */
  Rounds<Replica> newRounds() {
    return new Rounds<>(machine.scheduler(), replica -> replica.activity, 1);
  }

  /**
   * All that a resting node does: it wakes the dictionaries whose files have vanished or changed,
   * or are due for a purge.
   */
  void watchWhileResting() {
    for (Replica replica : roundsAtRest.next(allOpen())) {
      try {
        if (replica.shards.history.erasures.isTimeToPurge()
            || replica.shards.holdings.files().stream().anyMatch(StoredFile::hasChangedSize)) {
          replica.activity.note();
        }
      } catch (PermacodeException upkeepWillTell) {
        replica.activity.note();
      }
    }
  }

  void noteActivity() {
    allOpen().forEach(replica -> replica.activity.note());
  }

  List<Holdings> holdings() {
    return allOpen().stream().map(replica -> replica.shards.holdings).toList();
  }

  private long storedBytes() {
    return holdings().stream().mapToLong(Holdings::bytes).sum();
  }

  boolean areAllOpen() {
    Membership membership = machine.membership();
    return membership.hasJoined()
        && membership.topology().layouts().stream().allMatch(l -> open.containsKey(l.spec().id()));
  }

  /** In the background, since a disk may hang. */
  void measureRoom() {
    long stored = storedBytes();
    freeBytes = machine.disk().freeBytes();
    long spare =
        reserve.measure(freeBytes, stored, allOpen().stream().anyMatch(Replica::isReceiving));
    diskFull = spare < 0;
    long erasedBytes =
        holdings().stream().mapToLong(each -> each.erased().heapBytes()).sum()
            + allOpen().stream()
                .mapToLong(it -> it.shards.history.erasures.awaited().heapBytes())
                .sum();
    space =
        new Reply.Space(
            Math.max(0, spare),
            diskFull ? stranded() : List.of(),
            machine.memoryBytes(),
            erasedBytes > Math.max(LEAST_ERASURE_BYTES, machine.memoryBytes() / 3),
            List.of());
  }

  private List<Reply.Stranded> stranded() {
    return allOpen().stream()
        .flatMap(replica -> replica.room().flatMap(Room::stranded).stream())
        .toList();
  }

  Reply.Space space() {
    return space.withPurges(purges());
  }

  List<Reply.Purge> purges() {
    return allOpen().stream().flatMap(it -> it.shards.history.erasures.purge().stream()).toList();
  }

  boolean isDiskFull() {
    return diskFull;
  }

  /** Not for a load that is merely too large, since the next may well fit. */
  boolean isTooFullForLoads() {
    return freeBytes < SMALLEST_LOAD_BYTES || (diskFull && machine.lastLoad().lackedRoom());
  }

  boolean needsRoom() {
    return diskFull
        || allOpen().stream()
            .anyMatch(replica -> replica.shards.outOfRoom || replica.ofHeld.lacksRoom());
  }

  boolean isServingALoad() {
    return allOpen().stream().anyMatch(Replica::isServingALoad);
  }

  void stopTakingLoads() {
    stopping = true;
    allOpen().forEach(Replica::stopTakingLoads);
  }

  boolean isStopping() {
    return stopping;
  }

  @Override
  public void close() {
    allOpen().forEach(Replica::close);
  }
}
