package dev.permacode.faults.check;

import dev.permacode.faults.check.Event.Call;
import dev.permacode.faults.check.Event.Load;
import dev.permacode.faults.check.Event.Operation;
import dev.permacode.faults.check.Event.Resumed;
import dev.permacode.faults.check.Event.Version;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The highest version that any call of one history had returned with, at each time. */
final class Sightings {
  record Sighting(long version, Call call) {}

  /** Each time that the highest version seen went up. */
  private final NavigableMap<Long, Sighting> highestSeen = new TreeMap<>();

  Sightings(Ledger ledger, List<? extends Operation> operations) {
    operations.stream()
        .sorted(Comparator.comparingLong(operation -> operation.call().endMicros()))
        .forEachOrdered(operation -> note(ledger, operation));
  }

  Optional<Sighting> highestBefore(long micros) {
    return Optional.ofNullable(highestSeen.lowerEntry(micros)).map(Map.Entry::getValue);
  }

  private void note(Ledger ledger, Operation operation) {
    long version = ReadRules.versionSeen(operation);
    if (operation instanceof Load run && LoadRules.sawCommit(run)) {
      Version committed = ledger.versionOf(run.input().loadId());
      version = committed == null ? -1 : committed.number();
    }
    if (operation instanceof Resumed word && word.version() != null) {
      version = word.version().number();
    }
    if (highestSeen.isEmpty() || version > highestSeen.lastEntry().getValue().version()) {
      highestSeen.put(operation.call().endMicros(), new Sighting(version, operation.call()));
    }
  }
}
