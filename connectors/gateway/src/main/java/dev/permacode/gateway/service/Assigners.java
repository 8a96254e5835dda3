package dev.permacode.gateway.service;

import dev.permacode.client.Assigned;
import dev.permacode.client.Assigner;
import dev.permacode.core.security.Identity;
import dev.permacode.core.strings.Strings;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets the get-or-assign calls of both ports share requests, if their credentials and options
 * agree.
 */
public final class Assigners {
  private record Key(Optional<Identity> caller, Request.Assign request) {}

  private record InUse(Assigner assigner, int calls) {
    @Nullable InUse plus(int more) {
      return calls + more == 0 ? null : new InUse(assigner, calls + more);
    }
  }

  private final Dictionaries dictionaries;
  private final Map<Key, InUse> inUse = new ConcurrentHashMap<>();

  public Assigners(Dictionaries dictionaries) {
    this.dictionaries = dictionaries;
  }

  public Assigned getOrAssign(
      Optional<Identity> caller, Request.Assign request, Strings values, Turns.Turn turn) {
    Assigner fresh =
        dictionaries
            .named(request.dictionary())
            .onBehalfOf(caller)
            .newAssigner(request.reading(), request.onInvalid());
    turn.awaitCluster(values.count(), values.totalBytes());
    Key key = new Key(caller, request);
    InUse shared = inUse.merge(key, new InUse(fresh, 1), (old, _) -> old.plus(1));
    try {
      return Objects.requireNonNull(shared).assigner.getOrAssign(values);
    } finally {
      inUse.computeIfPresent(key, (_, old) -> old.plus(-1));
    }
  }
}
