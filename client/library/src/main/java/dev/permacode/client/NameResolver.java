package dev.permacode.client;

import dev.permacode.client.routing.ClientContext;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.protocol.CatalogRequest;
import dev.permacode.core.protocol.Topology;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** Finds which dictionary has a name. A voter that is cut off may know only of an earlier one. */
final class NameResolver {
  /** Longer than an election. */
  private static final Duration TO_FIND_A_LEADER = Duration.ofSeconds(4);

  private static final Duration TO_ASK_EVERY_VOTER = Duration.ofSeconds(1);

  private final ClientContext context;
  private final Function<Topology, Opened> hold;
  private volatile boolean foundNoLeader;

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
    long revision = known.shardMap.topology().revision();
    Duration patience = foundNoLeader ? TO_ASK_EVERY_VOTER : TO_FIND_A_LEADER;
    Topology told;
    try {
      told =
          context
              .catalog()
              .callThroughPauses(
                  new CatalogRequest.Describe(name, revision + 1),
                  Collections.min(List.of(patience, context.options().timeout())));
    } catch (PermacodeException failure) {
      if (failure.kind() != Kind.HALTED) {
        failure.rethrowUnless(Kind.UNAVAILABLE);
      }
      foundNoLeader = true;
      return known;
    }
    if (told.revision() > revision) {
      return atBestVoter(name, hold.apply(told));
    }
    foundNoLeader = false;
    return hold.apply(told);
  }
}
