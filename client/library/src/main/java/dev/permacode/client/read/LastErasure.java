package dev.permacode.client.read;

import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.CatalogRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * A dictionary's newest erasure, which every decode names. A node that has missed it can't know so
 * by itself, since pinned reads go on without a leader.
 */
public final class LastErasure {
  /** An erasure that leaves a node unreached takes at least so long to return. */
  public static final Duration TRUSTED_FOR = Duration.ofMillis(4500);

  /** Longer than an election. */
  private static final Duration TO_FIND_A_LEADER = Duration.ofSeconds(4);

  private static final Duration TO_ASK_EVERY_VOTER = Duration.ofSeconds(1);

  private record Word(long version, long askedAtNanos, boolean isLeaders) {}

  private final ShardMap shardMap;
  private final Scheduler scheduler;
  private final Permits asking;
  private volatile Word word;

  LastErasure(ShardMap shardMap) {
    this.shardMap = shardMap;
    this.scheduler = shardMap.context.scheduler();
    this.asking = new Permits(scheduler, 1);
    this.word = new Word(0, scheduler.nanoTime() - TRUSTED_FOR.toNanos(), true);
  }

  /** Its version, or 0. */
  long get() {
    long now = scheduler.nanoTime();
    return isFreshAt(now) ? word.version : asking.call(() -> renewFor(now));
  }

  private boolean isFreshAt(long nanos) {
    return nanos - word.askedAtNanos < TRUSTED_FOR.toNanos();
  }

  private long renewFor(long nanos) {
    if (!isFreshAt(nanos)) {
      Word last = word;
      word = ask(last.version, last.isLeaders ? TO_FIND_A_LEADER : TO_ASK_EVERY_VOTER);
    }
    return word.version;
  }

  /** Any voter tells of a later erasure, and only the leader that there is none. */
  private Word ask(long known, Duration patience) {
    long start = scheduler.nanoTime();
    try {
      long told =
          shardMap
              .context
              .catalog()
              .call(
                  new CatalogRequest.Locate(shardMap.spec.id(), new long[0], known + 1),
                  Collections.min(List.of(patience, shardMap.context.options().timeout())))
              .lastErasure();
      return told > known ? ask(told, patience) : new Word(told, start, true);
    } catch (PermacodeException noLeader) {
      if (noLeader.kind() != Kind.HALTED) {
        noLeader.rethrowUnless(Kind.UNAVAILABLE);
      }
      return new Word(known, start, false);
    }
  }
}
