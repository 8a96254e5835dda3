package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Transport;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** This node's roster, and its calls to other voters. Every message spreads the roster. */
final class Peers {
  static final Duration QUICK_CALL = Duration.ofSeconds(1);

  private final Address self;
  private final Transport transport;
  private final CatalogFolder folder;
  private final Executor replies;
  private volatile Roster roster;

  Peers(Address self, Roster roster, Transport transport, CatalogFolder folder, Executor replies) {
    this.self = self;
    this.roster = roster;
    this.transport = transport;
    this.folder = folder;
    this.replies = replies;
  }

  Roster roster() {
    return roster;
  }

  int ownSeat() {
    return roster.seatOf(self);
  }

  /** Changes the roster, on disk before anyone can act on it. */
  synchronized Roster update(UnaryOperator<Roster> change) {
    Roster changed = change.apply(roster);
    if (!changed.equals(roster)) {
      folder.writeRoster(self, changed);
      roster = changed;
    }
    return changed;
  }

  /** Learns from the request's roster, and says why the request must be refused, if it must. */
  Optional<String> admit(Envelope request) {
    Roster theirs = request.roster();
    Roster ours = update(known -> known.merge(theirs));
    if (!ours.sameSeeds(theirs)) {
      return Optional.of("was started with other seeds, " + ours.addresses());
    }
    if (request.to() != ours.seatOf(self) || !ours.sameHolder(request.to(), theirs)) {
      return Optional.of("is not that voter");
    }
    // A voter with an empty disk asks for a status in order to learn its cluster.
    if (request.topic() == Envelope.Topic.STATUS) {
      return Optional.empty();
    }
    if (ours.cluster() == 0 || ours.cluster() != theirs.cluster()) {
      return Optional.of("does not belong to this cluster");
    }
    return ours.sameHolder(request.from(), theirs)
        ? Optional.empty()
        : Optional.of("knows that this voter was replaced");
  }

  byte[] reply(Envelope request, Envelope.Topic topic, byte[] body) {
    return new Envelope(topic, request.to(), request.from(), roster, ByteBuffer.wrap(body))
        .toBytes();
  }

  /** Calls as the holder of seat {@code from}, which this node may have lost meanwhile. */
  CompletableFuture<ByteBuffer> call(
      Envelope.Topic topic, int from, int to, byte[] body, Duration timeout) {
    Roster known = roster;
    if (known.seatOf(self) != from) {
      return CompletableFuture.failedFuture(PermacodeException.unavailable(self + " was replaced"));
    }
    return send(new Envelope(topic, from, to, known, ByteBuffer.wrap(body)), timeout);
  }

  /** Asks the holder of a seat in this roster, which may be one that nobody has adopted yet. */
  CompletableFuture<VoterStatus> status(Roster known, int seat) {
    Envelope request =
        new Envelope(
            Envelope.Topic.STATUS, known.seatOf(self), seat, known, ByteBuffer.allocate(0));
    return send(request, QUICK_CALL).thenApply(VoterStatus::read);
  }

  private CompletableFuture<ByteBuffer> send(Envelope request, Duration timeout) {
    Address target = request.roster().address(request.to());
    CompletableFuture<byte[]> sent = transport.call(target, request.toBytes());
    CompletableFuture<ByteBuffer> answered =
        sent.copy()
            .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
            .handleAsync(
                (bytes, failure) -> {
                  if (failure != null) {
                    throw PermacodeException.unavailable(target + " does not answer");
                  }
                  return open(request, Envelope.parse(bytes), target);
                },
                replies);
    var _ = answered.whenComplete((_, _) -> sent.cancel(false));
    return answered;
  }

  private ByteBuffer open(Envelope request, Envelope reply, Address target) {
    Roster ours = update(known -> known.merge(reply.roster()));
    if (reply.topic() != Envelope.Topic.ANSWER) {
      throw PermacodeException.unavailable(
          target + " " + StandardCharsets.UTF_8.decode(reply.body()));
    }
    // An answer counts only from a voter that shuts out the same old holders as this node does.
    if (!ours.seats().equals(reply.roster().seats())
        || !ours.sameHolder(request.to(), request.roster())) {
      throw PermacodeException.unavailable(
          target + " knows other voters, " + reply.roster().addresses());
    }
    return reply.body();
  }
}
