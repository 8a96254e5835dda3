package dev.permacode.client;

import dev.permacode.client.routing.ClientContext;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Topology;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds which dictionary has a name. A voter that is cut off may know only of an earlier one, so
 * each call asks the leader. While there is none, one call at a time searches for it, and the
 * others ask any voter.
 */
final class NameResolver {
  /** Longer than an election. */
  private static final Duration TO_FIND_A_LEADER = Duration.ofSeconds(4);

  private static final Duration TO_ASK_EVERY_VOTER = Duration.ofSeconds(1);

  /** Enough to pass over two silent voters. */
  private static final Duration TO_ASK_A_KNOWN_VOTER = Duration.ofMillis(600);

  private static final Duration BETWEEN_SEARCHES = Duration.ofSeconds(2);

  /** Long enough for the next search to end. */
  private static final Duration OUTAGE_TRUSTED_FOR = Duration.ofMillis(3500);

  /**
   * What is known after a search has found no leader.
   *
   * @param isSearched whether a call has taken on the next search
   * @param votersAreSilent whether no voter tells of names either, so that asking only costs time
   */
  private record Outage(
      long foundAtNanos, AtomicBoolean isSearched, AtomicBoolean votersAreSilent) {}

  private final ClientContext context;
  private final Function<Topology, Opened> hold;
  private volatile @Nullable Outage outage;

  NameResolver(ClientContext context, Function<Topology, Opened> hold) {
    this.context = context;
    this.hold = hold;
  }

  Opened atLeader(String name) {
    // Only the leader answers for a revision that nobody has.
    return hold.apply(context.ask(new CatalogRequest.Describe(name, Long.MAX_VALUE)));
  }

  /** By the leader's word or, since pinned reads need none, by the voter's that knows most. */
  Opened atBestVoter(String name) {
    return atBestVoter(name, hold.apply(context.ask(new CatalogRequest.Describe(name, 0))));
  }

  /** The same, but with no leader it goes back to nothing older than this. */
  Opened atBestVoter(String name, Opened known) {
    Outage last = outage;
    if (last == null) {
      return search(name, known, TO_FIND_A_LEADER);
    }
    Duration age = context.scheduler().since(last.foundAtNanos);
    if (age.compareTo(OUTAGE_TRUSTED_FOR) > 0
        || (age.compareTo(BETWEEN_SEARCHES) > 0 && !last.isSearched.getAndSet(true))) {
      return search(name, known, TO_ASK_EVERY_VOTER);
    } else if (last.votersAreSilent.get()) {
      return known;
    }
    // A later revision shows that a leader is back, or that this client is behind.
    Optional<Topology> told = ask(name, 0, TO_ASK_A_KNOWN_VOTER);
    last.votersAreSilent.set(told.isEmpty());
    return told.filter(it -> it.revision() > known.shardMap.topology().revision())
        .map(later -> search(name, hold.apply(later), TO_ASK_EVERY_VOTER))
        .orElse(known);
  }

  /** Any voter tells of a later revision, and only the leader that there is none. */
  private Opened search(String name, Opened known, Duration patience) {
    long revision = known.shardMap.topology().revision();
    Topology told = ask(name, revision + 1, patience).orElse(null);
    if (told == null) {
      outage = new Outage(context.scheduler().nanoTime(), new AtomicBoolean(), new AtomicBoolean());
      return known;
    } else if (told.revision() > revision) {
      return search(name, hold.apply(told), patience);
    }
    outage = null;
    return hold.apply(told);
  }

  /** Nothing, if no voter answers in time. */
  private Optional<Topology> ask(String name, long leastRevision, Duration patience) {
    try {
      return Optional.of(
          context
              .catalog()
              .callThroughPauses(
                  new CatalogRequest.Describe(name, leastRevision),
                  Collections.min(List.of(patience, context.options().timeout()))));
    } catch (PermacodeException failure) {
      if (failure.kind() != Kind.HALTED) {
        failure.rethrowUnless(Kind.UNAVAILABLE);
      }
      return Optional.empty();
    }
  }
}
