package dev.permacode.server.replica;

import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.Layout;
import dev.permacode.core.protocol.Progress;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Makes the copying of a moving replica give way to loads, at both of its ends. With no load open
 * it runs at full speed. So do a holder's catching up and the rescue of a shard with no majority,
 * since commits may be waiting for those.
 */
final class Throttle {
  /** The rest that follows each unit of work. */
  private static final int REST = 3;

  /** Well within a fetcher's patience, even if the work was slow because the disk is. */
  private static final Duration LONGEST_REST = Duration.ofMillis(200);

  private final Scheduler scheduler;
  private final IntPredicate isFailing;
  private volatile List<Progress> dictionaries = List.of();

  Throttle(Scheduler scheduler, IntPredicate isFailing) {
    this.isFailing = isFailing;
    this.scheduler = scheduler;
  }

  void note(List<Progress> progress) {
    dictionaries = progress;
  }

  /** Follows the work, begun at the given time, on a block of strings that starts at the code. */
  void rest(Layout layout, int shard, long code, long startNanos) {
    if (isAnyLoadOpen()
        && layout.moves().stream().anyMatch(move -> move.shard() == shard)
        && hasMajority(layout, shard)
        && isOld(layout, code)) {
      Duration rest = scheduler.since(startNanos).multipliedBy(REST);
      scheduler.sleep(rest.compareTo(LONGEST_REST) < 0 ? rest : LONGEST_REST);
    }
  }

  boolean isAnyLoadOpen() {
    return dictionaries.stream().anyMatch(each -> each.openAttempts().length > 0);
  }

  private boolean hasMajority(Layout layout, int shard) {
    return Arrays.stream(layout.holdersOf(shard)).filter(isFailing.negate()).count()
        >= layout.spec().majority();
  }

  /** The newest tenth is never held back, or a copy could trail busy loads for ever. */
  private boolean isOld(Layout layout, long code) {
    return dictionaries.stream()
        .filter(each -> each.dictionary() == layout.spec().id())
        .anyMatch(each -> each.head().size() - code > (code - layout.spec().firstCode()) / 9);
  }
}
