package dev.permacode.faults.check;

import dev.permacode.faults.check.Event.Assigned;
import dev.permacode.faults.check.Event.Call;
import dev.permacode.faults.check.Event.Load;
import dev.permacode.faults.check.Event.Outcome;
import dev.permacode.faults.check.Event.Version;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A flood of unknown strings may be refused as a wrong column. The calls are those of the ledger's
 * history and of earlier ones. The sightings are only its own, since an earlier one's may be lost.
 */
record Floods(Ledger ledger, Sightings sightings, List<Load> runs, List<Assigned> assigns) {
  private record Sent(Call call, List<@Nullable String> values, Outcome outcome) {
    Sent(Load run) {
      this(run.call(), run.input().values(), run.outcome());
    }
  }

  /** Whether the run was refused as a flood, and was one at a head that it could have met. */
  boolean explainRefusalOf(Load refused) {
    List<Sent> parts = partsOf(refused).stream().map(Sent::new).toList();
    Set<String> values = valuesOf(parts);
    long start = parts.stream().mapToLong(part -> part.call.startMicros()).min().orElseThrow();
    long base = newestKnownBefore(start);
    if (100 * (values.size() - countUnknown(values, base)) >= values.size()) {
      return false;
    }
    long oldestHead = newestKnownBefore(whenEveryPartHadBegun(refused));
    long held = 0;
    int mostlyKnownLoads = 0;
    for (Version head : ledger.versions()) {
      List<Sent> senders = sendersOf(head);
      if (!senders.isEmpty()
          && senders.stream().allMatch(it -> it.call.startMicros() > refused.call().endMicros())) {
        break;
      }
      if (isFlood(head.added(), held)) {
        mostlyKnownLoads = 0;
      } else if (2 * head.added() < valuesOf(senders).size()) {
        mostlyKnownLoads++;
      }
      held += head.added();
      if (head.number() >= oldestHead
          && mostlyKnownLoads >= 3
          && tellsOfFlood(refused.message(), countUnknown(values, head.number()), held)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isFlood(long added, long held) {
    return added > 10_000 && added > 9 * held;
  }

  private static boolean tellsOfFlood(String message, long added, long held) {
    return isFlood(added, held)
        && message.contains(
            String.format(Locale.ROOT, "add %,d strings to the %,d of", added, held))
        && message.contains("it has hardly any known ones");
  }

  /** The run itself, and the latest run of each other part. */
  private List<Load> partsOf(Load refused) {
    Map<Integer, Load> parts = new HashMap<>();
    runsOf(refused.input().loadId())
        .filter(run -> run.call().startMicros() <= refused.call().endMicros())
        .sorted(Comparator.comparingLong(run -> run.call().startMicros()))
        .forEachOrdered(run -> parts.put(run.input().part(), run));
    parts.put(refused.input().part(), refused);
    return List.copyOf(parts.values());
  }

  /** A load is judged only once every part has reported. */
  private long whenEveryPartHadBegun(Load refused) {
    return partsOf(refused).stream()
        .mapToLong(part -> earliestStart(part, refused))
        .max()
        .orElseThrow();
  }

  /** Any run with the part's input may have reported, unless it was turned away beforehand. */
  private long earliestStart(Load part, Load refused) {
    return runs.stream()
        .filter(run -> run.input().equals(part.input()))
        .filter(
            run ->
                run.outcome() == Outcome.UNKNOWN
                    || run.call().endMicros() >= refused.call().startMicros())
        .mapToLong(run -> run.call().startMicros())
        .reduce(part.call().startMicros(), Math::min);
  }

  private long newestKnownBefore(long micros) {
    long seen = sightings.highestBefore(micros).map(Sightings.Sighting::version).orElse(0L);
    return Math.max(seen, newestConfirmedBefore(micros));
  }

  private long newestConfirmedBefore(long micros) {
    return ledger.versions().stream()
        .filter(
            version ->
                sendersOf(version).stream()
                    .anyMatch(
                        it -> it.outcome == Outcome.COMMITTED && it.call.endMicros() < micros))
        .mapToLong(Version::number)
        .max()
        .orElse(0);
  }

  private List<Sent> sendersOf(Version version) {
    return Stream.concat(
            runsOf(version.loadId())
                .filter(run -> run.outcome() == Outcome.UNKNOWN || version.equals(run.version()))
                .map(Sent::new),
            assigns.stream()
                .filter(call -> call.version() == version.number())
                .map(call -> new Sent(call.call(), call.values(), call.outcome())))
        .filter(sent -> ledger.holdsAll(sent.values, version.number()))
        .toList();
  }

  private Stream<Load> runsOf(String loadId) {
    return runs.stream().filter(run -> run.input().loadId().equals(loadId));
  }

  private long countUnknown(Set<String> values, long version) {
    return values.stream().filter(value -> ledger.code(value, version) == null).count();
  }

  private static Set<String> valuesOf(List<Sent> calls) {
    return calls.stream()
        .flatMap(sent -> sent.values.stream())
        .<String>flatMap(Stream::ofNullable)
        .collect(Collectors.toSet());
  }
}
