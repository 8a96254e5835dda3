package dev.permacode.server.replica;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import dev.permacode.records.CheckTimes;
import dev.permacode.records.CheckTimes.Checked;
import dev.permacode.records.CheckTimes.Indexed;
import dev.permacode.records.ReadPrice;
import dev.permacode.storage.Holdings;
import dev.permacode.storage.RecordFile;
import dev.permacode.storage.StoredFile;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * When each of a node's files was last checked. It is kept on the disk, so that a restart neither
 * puts the scrub off nor makes it begin again. Losing it costs only an early scrub, and a new check
 * of every index.
 */
final class CheckLog {
  private static final long NEVER = 0;

  private final Scheduler scheduler;
  private final Duration period;
  private final RecordFile<CheckTimes> file;
  private final Map<String, Long> checked = new TreeMap<>();
  private final Map<String, Indexed> indexed = new TreeMap<>();
  private long whole;

  /** See {@link CheckTimes#readPrice}. A load that comes just after a start needs it. */
  volatile Optional<ReadPrice> readPrice;

  CheckLog(Scheduler scheduler, Disk disk, Duration period) {
    this.scheduler = scheduler;
    this.period = period;
    this.file = new RecordFile<>(scheduler, disk, "checks", CheckTimes.class);
    CheckTimes saved =
        readIfPossible(file).orElse(new CheckTimes(NEVER, List.of(), List.of(), Optional.empty()));
    this.readPrice = saved.readPrice();
    this.whole = saved.whole();
    saved.indexed().forEach(each -> indexed.put(each.name(), each));
    saved.files().forEach(each -> checked.put(each.name(), each.at()));
  }

  private static Optional<CheckTimes> readIfPossible(RecordFile<CheckTimes> file) {
    try {
      return file.read();
    } catch (PermacodeException e) {
      e.rethrowUnless(PermacodeException.Kind.UNAVAILABLE);
      return Optional.empty();
    }
  }

  RecordFile<?> file() {
    return file;
  }

  /** The time since which every file that the node had then has been checked. */
  synchronized Optional<Instant> lastWhole() {
    return whole == NEVER ? Optional.empty() : Optional.of(Instant.ofEpochMilli(whole));
  }

  synchronized boolean isAnyDue() {
    long oldest = oldestGood();
    return whole < oldest || checked.values().stream().anyMatch(at -> at < oldest);
  }

  synchronized boolean isAPeriodBehind() {
    return whole < oldestGood() - period.toMillis();
  }

  synchronized boolean isDue(String name) {
    return oldestGood() > checked.getOrDefault(name, whole);
  }

  /** Also forgets what lies in the future, so that a clock that was wrong puts off no check. */
  private long oldestGood() {
    long now = scheduler.now().toEpochMilli();
    whole = whole > now ? NEVER : whole;
    checked.replaceAll((_, at) -> at > now ? NEVER : at);
    return Math.max(NEVER + 1, now - period.toMillis());
  }

  synchronized void noteChecked(String name, Instant began) {
    checked.put(name, began.toEpochMilli());
  }

  /** Works out when the node was last checked whole, given all the files that it has. */
  synchronized void sumUp(Collection<String> names) {
    long oldest = names.stream().mapToLong(n -> checked.getOrDefault(n, whole)).min().orElse(NEVER);
    whole = Math.max(whole, oldest);
    checked.keySet().retainAll(names);
  }

  /** Tells files that have just been opened which of their indexes have been checked (R4). */
  void recall(Holdings holdings) {
    holdings.files().forEach(pack -> indexed(pack.name()).ifPresent(pack::recall));
  }

  private synchronized Optional<Indexed> indexed(String name) {
    return Optional.ofNullable(indexed.get(name));
  }

  void noteIndexes(Holdings holdings) {
    List<Indexed> known = holdings.files().stream().map(StoredFile::checks).toList();
    synchronized (this) {
      indexed.keySet().removeIf(name -> name.startsWith(holdings.spec().identity()));
      known.forEach(each -> indexed.put(each.name(), each));
    }
  }

  /** A restart forgets which slabs are damaged, so their files are saved as never checked. */
  void save(Collection<String> damaged) {
    file.writeIfChanged(toSave(damaged));
  }

  private synchronized CheckTimes toSave(Collection<String> damaged) {
    Map<String, Long> times = new TreeMap<>(checked);
    damaged.forEach(name -> times.put(name, NEVER));
    return new CheckTimes(
        whole,
        times.entrySet().stream().map(e -> new Checked(e.getKey(), e.getValue())).toList(),
        List.copyOf(indexed.values()),
        readPrice);
  }
}
