package dev.permacode.server.leader;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.CatalogRequest.Writer;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The loads in which a part has refused its input, so that the other parts needn't wait for it. A
 * refusal stands until a part that has met it is run again. It only saves time: such a load can't
 * commit in any case, and under a new leader its parts wait out their timeouts.
 */
final class Refusals {
  private static final int MOST_KEPT = 1024;

  /** A writer may be the first of a rerun, so the refusing part is given this long to report. */
  private static final Duration GRACE = Duration.ofSeconds(2);

  /** For parts that start late. Any that starts after this belongs to a rerun. */
  private static final Duration LIFE = Duration.ofMinutes(1);

  private record Key(long dictionary, String loadId) {
    Key(Writer writer) {
      this(writer.dictionary(), writer.loadId());
    }
  }

  private record Met(long run, long atNanos) {}

  private record Refusal(String message, long atNanos, Map<Integer, Met> byPart) {}

  private final Scheduler scheduler;
  private final Map<Key, Refusal> standing = new LinkedHashMap<>();

  Refusals(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  synchronized void add(Writer writer, String reason) {
    addForAll(
        writer, "Part " + writer.part() + " refused its input, which ends the load. " + reason);
  }

  /** For a fault of the whole input, which this writer has been told of. */
  synchronized void addForAll(Writer writer, String message) {
    if (meet(writer).isPresent()) {
      return;
    }
    standing.put(new Key(writer), new Refusal(message, scheduler.nanoTime(), new HashMap<>()));
    var _ = meet(writer);
    if (standing.size() > MOST_KEPT) {
      standing.remove(standing.keySet().iterator().next());
    }
  }

  /** What to tell writers of one load that have reported together, if it is over. */
  synchronized Optional<String> newsFor(List<Writer> writers) {
    boolean due = false;
    for (Writer writer : writers) {
      due |= meet(writer).filter(met -> isOlder(met.atNanos(), GRACE)).isPresent();
    }
    Refusal refusal = standing.get(new Key(writers.getFirst()));
    return due && refusal != null ? Optional.of(refusal.message()) : Optional.empty();
  }

  private boolean isOlder(long nanos, Duration age) {
    return scheduler.since(nanos).compareTo(age) > 0;
  }

  /** When this run first met the load's refusal, if one still stands. */
  private Optional<Met> meet(Writer writer) {
    Refusal refusal = standing.get(new Key(writer));
    if (refusal == null) {
      return Optional.empty();
    }
    Met met =
        refusal
            .byPart()
            .computeIfAbsent(writer.part(), _ -> new Met(writer.run(), scheduler.nanoTime()));
    if (met.run() != writer.run() || isOlder(refusal.atNanos(), LIFE)) {
      standing.remove(new Key(writer));
      return Optional.empty();
    }
    return Optional.of(met);
  }
}
