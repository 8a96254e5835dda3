package dev.permacode.faults.check;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** How much happened in some records, so that a check that did nothing can't pass for clean. */
public final class Counts {
  private final SortedMap<String, Long> faults = new TreeMap<>();
  private final SortedMap<String, Long> runs = new TreeMap<>();
  private final SortedMap<String, Long> reads = new TreeMap<>();
  private final SortedMap<String, Long> others = new TreeMap<>();
  private final SortedMap<String, Long> expectations = new TreeMap<>();
  private long loads;

  public void add(List<Event> record) {
    loads +=
        record.stream()
            .flatMap(
                event ->
                    event instanceof Event.Load run && run.version() != null
                        ? Stream.of(List.of(run.call().dictionary(), run.version()))
                        : Stream.empty())
            .distinct()
            .count();
    for (Event event : record) {
      switch (event) {
        case Event.Fault fault -> count(faults, fault.kind());
        case Event.Load run -> count(runs, run.call().client() + ": " + words(run.outcome()));
        case Event.Pinned pin -> count(reads, pin.latest() ? "latest" : "old version");
        case Event.Mixed mix ->
            count(others, mix.call().client() + ": a mark " + fate(mix.accepted()));
        case Event.ReadBack read -> count(others, "an output " + fate(read.values() != null));
        case Event.Resumed word ->
            count(others, word.version() == null ? "resume, unanswered" : "resume");
        case Event.Altering _ -> {}
        case Event.Altered _ -> count(others, "alter");
        case Event.Operation read ->
            count(reads, read.call().client() + ": " + words(read.getClass().getSimpleName()));
        case Event.Expected expected -> count(expectations, expected.what());
        case Event.Created _, Event.Restored _, Event.Closed _, Event.Phase _ -> {}
      }
    }
  }

  private static String fate(boolean accepted) {
    return accepted ? "accepted" : "refused";
  }

  private static String words(Object name) {
    return name.toString().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private static void count(Map<String, Long> group, String kind) {
    group.merge(kind, 1L, Long::sum);
  }

  public long faults() {
    return total(faults);
  }

  /** Distinct loads that were confirmed to a writer. */
  public long loads() {
    return loads;
  }

  private static long total(Map<String, Long> group) {
    return group.values().stream().mapToLong(Long::longValue).sum();
  }

  public String summary() {
    return "%,d faults, %,d confirmed loads, %,d reads".formatted(faults(), loads, total(reads));
  }

  public String table() {
    return table("Faults", faults)
        + table("Runs of writers", runs)
        + table("Reads", reads)
        + table("Other calls", others)
        + table("Watched for", expectations);
  }

  private static String table(String title, Map<String, Long> group) {
    StringBuilder text = new StringBuilder(title).append('\n');
    group.forEach((kind, count) -> text.append("%,10d  %s\n".formatted(count, kind)));
    return text.toString();
  }
}
