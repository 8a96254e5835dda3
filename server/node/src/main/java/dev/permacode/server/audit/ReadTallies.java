package dev.permacode.server.audit;

import dev.permacode.core.env.Scheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Sums up the strings that each credential reads. Nodes can't tell a bulk read from many small
 * ones, so every read counts. A sum is written after a minute, or as soon as a bulk read pauses.
 */
final class ReadTallies {
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final Duration LONGEST = Duration.ofMinutes(1);
  private static final long BULK_STRINGS = 10_000;

  /** {@code via} is the credential of a gateway or worker that reads for another, or empty. */
  record Reader(String action, String credential, String via, long dictionary) {}

  private static final class Tally {
    final AuditLine subject;
    final long firstNanos;
    long lastNanos;
    long strings;
    long requests;
    boolean isBulk;

    Tally(AuditLine subject, long firstNanos) {
      this.subject = subject;
      this.firstNanos = firstNanos;
    }
  }

  private final Scheduler scheduler;
  private final Function<Reader, AuditLine> subjects;
  private final Consumer<AuditLine> log;
  private final Map<Reader, Tally> open = new LinkedHashMap<>();
  private boolean isWatching;

  ReadTallies(Scheduler scheduler, Function<Reader, AuditLine> subjects, Consumer<AuditLine> log) {
    this.scheduler = scheduler;
    this.subjects = subjects;
    this.log = log;
  }

  void add(Reader reader, long strings, boolean isBulk) {
    if (count(reader, strings, isBulk)) {
      scheduler.execute(this::watch);
    }
  }

  /** Returns whether a thread must start to watch the tallies. */
  private synchronized boolean count(Reader reader, long strings, boolean isBulk) {
    long now = scheduler.nanoTime();
    Tally tally = open.computeIfAbsent(reader, it -> new Tally(subjects.apply(it), now));
    tally.lastNanos = now;
    tally.strings += strings;
    tally.requests++;
    tally.isBulk = isBulk || tally.strings >= BULK_STRINGS;
    boolean wasWatching = isWatching;
    isWatching = true;
    return !wasWatching;
  }

  private void watch() {
    do {
      scheduler.sleep(TICK);
      take(this::isDue).forEach(log);
    } while (goesOnWatching());
  }

  private synchronized boolean goesOnWatching() {
    isWatching = !open.isEmpty();
    return isWatching;
  }

  private boolean isDue(Tally tally) {
    return scheduler.since(tally.firstNanos).compareTo(LONGEST) >= 0
        || (tally.isBulk && scheduler.since(tally.lastNanos).compareTo(TICK) >= 0);
  }

  void writeAll() {
    take(_ -> true).forEach(log);
  }

  private synchronized List<AuditLine> take(Predicate<Tally> chosen) {
    List<Tally> due = open.values().stream().filter(chosen).toList();
    open.values().removeAll(Set.copyOf(due));
    return due.stream()
        .map(
            it ->
                it.subject
                    .with("values", it.strings)
                    .with("requests", it.requests)
                    .with("seconds", Duration.ofNanos(it.lastNanos - it.firstNanos).toSeconds()))
        .toList();
  }
}
