package dev.permacode.server.witness;

import dev.permacode.records.WitnessEntry;
import dev.permacode.records.WitnessEntry.Reached;
import dev.permacode.server.witness.WitnessFiles.Contents;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * What one leader makes of the clusters on its witness that its own was copied or moved from or to.
 * After a move they are one history, so each is held to the other's entries. One that writes while
 * this cluster takes loads is a copy with a life of its own, and the two are apart for good.
 */
public final class Kin {
  private final Set<Long> apart = new TreeSet<>();

  /** Their entries when this leader last wrote its own. */
  private Optional<Set<String>> lastSeen = Optional.empty();

  public void noteLeadingBeside(Contents contents) {
    lastSeen = Optional.of(contents.kin().keySet());
  }

  /** What they have reached, and this cluster must have too or have given up. */
  public List<Reached> toAnswerFor(Contents contents, boolean takesLoads) {
    contents.entries().values().forEach(own -> Arrays.stream(own.apart()).forEach(apart::add));
    for (Map.Entry<String, WitnessEntry> theirs : contents.kin().entrySet()) {
      boolean isNew = lastSeen.filter(names -> !names.contains(theirs.getKey())).isPresent();
      if ((isNew && takesLoads)
          || Arrays.stream(theirs.getValue().apart()).anyMatch(it -> it == contents.cluster())) {
        apart.add(WitnessFiles.clusterOf(theirs.getKey()));
      }
    }
    return WitnessFiles.reachedIn(
        contents.kin().entrySet().stream()
            .filter(theirs -> !apart.contains(WitnessFiles.clusterOf(theirs.getKey())))
            .map(Map.Entry::getValue)
            .toList());
  }

  public long[] apart() {
    return apart.stream().mapToLong(Long::longValue).toArray();
  }
}
