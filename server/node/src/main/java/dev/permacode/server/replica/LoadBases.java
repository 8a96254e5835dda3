package dev.permacode.server.replica;

import dev.permacode.core.protocol.Progress;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * How far back the loads that may still write can have begun. To a load, every string that was
 * added since is new, so it may put one on the disk after its erasure.
 */
final class LoadBases {
  /** Every attempt after the key began when the dictionary had at least this size. */
  private NavigableMap<Long, Long> sizes = new TreeMap<>();

  /** The open attempts, and the first that this node has not heard of. */
  private long[] open = {0};

  /** {@code here} are the attempts of which this node holds anything, even if they have closed. */
  synchronized void note(Progress progress, Collection<Long> here) {
    // A catalog that has lost history gives the numbers again.
    sizes.tailMap(progress.lastAttempt(), true).clear();
    sizes.put(progress.lastAttempt(), progress.head().size());
    open =
        LongStream.concat(
                LongStream.of(progress.openAttempts()), LongStream.of(progress.lastAttempt() + 1))
            .toArray();

    NavigableMap<Long, Long> needed = new TreeMap<>();
    mayWrite(here).forEach(attempt -> needed.put(attempt - 1, baseOf(attempt)));
    sizes = needed;
  }

  /** All of them know the strings with codes up to this. */
  synchronized long least(Collection<Long> here) {
    return mayWrite(here).map(this::baseOf).min().orElseThrow();
  }

  private LongStream mayWrite(Collection<Long> here) {
    return LongStream.concat(LongStream.of(open), here.stream().mapToLong(attempt -> attempt));
  }

  private long baseOf(long attempt) {
    return Optional.ofNullable(sizes.lowerEntry(attempt)).map(Map.Entry::getValue).orElse(0L);
  }
}
