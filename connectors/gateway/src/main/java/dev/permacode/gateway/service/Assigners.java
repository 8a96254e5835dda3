package dev.permacode.gateway.service;

import dev.permacode.client.Assigned;
import dev.permacode.client.Assigner;
import dev.permacode.core.security.Identity;
import dev.permacode.core.strings.Strings;
import dev.permacode.web.RequestGate;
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
  /** Its offset and its code, in each of a few copies. */
  private static final int BYTES_PER_ROW = 48;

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

  /** Gives the call's turn up if there is room for its rows, or few calls could wait together. */
  public Assigned getOrAssign(
      Optional<Identity> caller, Request.Assign request, Strings values, RequestGate.Pass turn) {
    Assigner fresh =
        dictionaries
            .named(request.dictionary())
            .onBehalfOf(caller)
            .newAssigner(request.reading(), request.onInvalid());
    turn.tradeForRoom(4 * values.totalBytes() + BYTES_PER_ROW * values.count());
    Key key = new Key(caller, request);
    InUse shared = inUse.merge(key, new InUse(fresh, 1), (old, _) -> old.plus(1));
    try {
      return Objects.requireNonNull(shared).assigner.getOrAssign(values);
    } finally {
      inUse.computeIfPresent(key, (_, old) -> old.plus(-1));
    }
  }
}
