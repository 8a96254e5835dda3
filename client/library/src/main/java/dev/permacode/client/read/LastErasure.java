package dev.permacode.client.read;

import dev.permacode.client.routing.ShardMap;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Reply;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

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

  /** Both are 0 if there is none. */
  record Erasure(long version, long era) {
    static final Erasure NONE = new Erasure(0, 0);
  }

  private record Word(Erasure erasure, long askedAtNanos, boolean isLeaders) {}

  private final ShardMap shardMap;
  private final Scheduler scheduler;
  private final Permits asking;
  private volatile Word word;

  LastErasure(ShardMap shardMap) {
    this.shardMap = shardMap;
    this.scheduler = shardMap.context.scheduler();
    this.asking = new Permits(scheduler, 1);
    this.word = new Word(Erasure.NONE, scheduler.nanoTime() - TRUSTED_FOR.toNanos(), true);
  }

  Erasure get(boolean isForRule) {
    long now = scheduler.nanoTime();
    return isFreshAt(now) ? word.erasure : asking.call(() -> renewFor(now, isForRule));
  }

  private boolean isFreshAt(long nanos) {
    return nanos - word.askedAtNanos < TRUSTED_FOR.toNanos();
  }

  private Erasure renewFor(long nanos, boolean isForRule) {
    if (!isFreshAt(nanos)) {
      Word last = word;
      Optional<Word> told =
          ask(last.erasure, last.isLeaders ? TO_FIND_A_LEADER : TO_ASK_EVERY_VOTER);
      if (told.isEmpty() && !isForRule) {
        throw new PermacodeException(
            Kind.HALTED,
            "'%s' has lost an erasure, so decoding could show erased values. Put the newest folders back, or resume it with --erase-again and repeat the erasure. See 'permacode status'."
                .formatted(shardMap.spec.name()));
      }
      word = told.orElse(last);
    }
    return word.erasure;
  }

  /**
   * Any voter tells of a later erasure, and only the leader that there is none. Empty if one is
   * lost.
   */
  private Optional<Word> ask(Erasure known, Duration patience) {
    long start = scheduler.nanoTime();
    Reply.Located told;
    try {
      told =
          shardMap
              .context
              .catalog()
              .callThroughPauses(
                  new CatalogRequest.Locate(shardMap.spec.id(), new long[0], known.version + 1),
                  Collections.min(List.of(patience, shardMap.context.options().timeout())));
    } catch (PermacodeException noLeader) {
      if (noLeader.kind() != Kind.HALTED) {
        noLeader.rethrowUnless(Kind.UNAVAILABLE);
      }
      return Optional.of(new Word(known, start, false));
    }
    if (told.lacksAnErasure()) {
      return Optional.empty();
    }
    Erasure newest = new Erasure(told.lastErasure(), told.erasureEra());
    return newest.version > known.version
        ? ask(newest, patience)
        : Optional.of(new Word(newest, start, true));
  }
}
