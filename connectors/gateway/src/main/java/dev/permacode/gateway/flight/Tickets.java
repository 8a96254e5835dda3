package dev.permacode.gateway.flight;

import dev.permacode.core.security.Identity;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets further streams join a call that has its turn. A ticket comes in a header, so nothing is
 * read from a stream that has neither.
 */
final class Tickets {
  static final Metadata.Key<String> HEADER =
      Metadata.Key.of("permacode-ticket", Metadata.ASCII_STRING_MARSHALLER);

  private final Map<String, Ticket> unused = new ConcurrentHashMap<>();

  final class Ticket {
    final String text = UUID.randomUUID().toString();
    volatile @Nullable Exchange holder;
    private final Optional<Identity> caller;
    private final Runnable onJoin;
    private final CompletableFuture<Status> outcome = new CompletableFuture<>();

    private Ticket(Optional<Identity> caller, Runnable onJoin) {
      this.caller = caller;
      this.onJoin = onJoin;
    }

    void end(Status status) {
      unused.remove(text);
      outcome.complete(status);
    }
  }

  Ticket issue(Optional<Identity> caller, Runnable onJoin) {
    Ticket ticket = new Ticket(caller, onJoin);
    unused.put(ticket.text, ticket);
    return ticket;
  }

  /** Lends the stream to the ticket's call, and returns how that ended. */
  Status join(String text, Optional<Identity> caller, Exchange stream) {
    Ticket ticket = unused.get(text);
    if (ticket == null || !ticket.caller.equals(caller) || !unused.remove(text, ticket)) {
      return Status.NOT_FOUND.withDescription("No call of yours at this gateway has that ticket.");
    }
    stream.sendNote("joined");
    stream.readAhead(1);
    ticket.holder = stream;
    ticket.onJoin.run();
    return ticket.outcome.join();
  }
}
