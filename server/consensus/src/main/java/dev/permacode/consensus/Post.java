package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Transport;
import dev.permacode.core.wire.Codec;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Carries letters to other nodes, and knows where the voters are. */
final class Post {
  private static final byte[] PREFIX = {RaftConsensus.SERVICE};
  private static final Duration REMEMBER_CALLERS_FOR = Duration.ofSeconds(20);

  private record Caller(long cluster, long atNanos) {}

  private final Voter voter;
  private final Transport transport;

  /** Only from answers to this node's own questions: a letter's sender may have moved since. */
  private final Map<Long, Address> found = new HashMap<>();

  private final Map<Address, Caller> callers = new LinkedHashMap<>();

  Post(Voter voter, Transport transport) {
    this.voter = voter;
    this.transport = transport;
  }

  static Letter open(byte[] bytes) {
    return Codec.decode(Letter.class, bytes, PREFIX.length, bytes.length);
  }

  synchronized void noteFound(Peer peer) {
    found.put(peer.id(), peer.address());
  }

  /** Whichever other voter was last found at the node's address has left it. */
  synchronized void noteAnswerOf(Peer node) {
    found
        .entrySet()
        .removeIf(it -> it.getValue().equals(node.address()) && it.getKey() != node.id());
  }

  synchronized Optional<Address> lastFound(long id) {
    return Optional.ofNullable(found.get(id));
  }

  /** Where a voter is. A roster's own addresses are never used in a copy of its cluster. */
  Optional<Peer> locate(Peer peer, Roster roster) {
    boolean holdsHere = roster.cluster() == voter.cluster();
    if (peer.id() == voter.id()) {
      return Optional.of(voter.peer());
    }
    return lastFound(peer.id())
        .map(address -> new Peer(peer.id(), address))
        .or(() -> Optional.of(peer).filter(_ -> holdsHere));
  }

  /** Those of the roster whose place is known. */
  List<Peer> locate(Roster roster) {
    return roster.everyone().stream().flatMap(peer -> locate(peer, roster).stream()).toList();
  }

  synchronized void noteCaller(Letter letter) {
    if (letter.cluster() != 0) {
      callers.put(
          letter.from().address(), new Caller(letter.cluster(), voter.scheduler.nanoTime()));
    }
  }

  /** The nodes of this cluster, or with 0 of any, that have called lately. */
  synchronized List<Address> callers(long cluster) {
    callers
        .values()
        .removeIf(it -> voter.scheduler.since(it.atNanos()).compareTo(REMEMBER_CALLERS_FOR) > 0);
    return callers.entrySet().stream()
        .filter(caller -> cluster == 0 || caller.getValue().cluster() == cluster)
        .map(Map.Entry::getKey)
        .toList();
  }

  Sent send(Peer to, Request request) {
    Letter letter =
        voter.read(
            () ->
                new Letter(
                    voter.cluster(),
                    voter.peer(),
                    to.id(),
                    request,
                    voter.boot(),
                    voter.runs.fence(),
                    voter.runs.at(to.address())));
    return new Sent(
        to.address(),
        to.address().port() == 0
            ? CompletableFuture.failedFuture(PermacodeException.unavailable("It has no address."))
            : transport.call(to.address(), Codec.encodeInParts(PREFIX, Letter.class, letter)));
  }

  /** Makes itself known at the address, and does not wait. */
  void greet(Address address) {
    tell(new Peer(0, address), new Request.Ask(0));
  }

  void tell(Peer to, Request request) {
    Sent sent = send(to, request);
    voter.spawn(
        () -> {
          voter.scheduler.await(sent.future(), Duration.ofSeconds(1));
          sent.future().cancel(false);
        });
  }

  /** Waits for the reply, and throws unless it is of the type that is expected. */
  <R extends Reply> R ask(Peer to, Request request, Class<R> type, Duration timeout) {
    Sent sent = send(to, request);
    voter.scheduler.await(sent.future(), timeout);
    return sent.reply(type);
  }

  /** A letter on its way. */
  record Sent(Address to, CompletableFuture<byte[]> future) {
    /** Gives up if there is none yet. A failure's message is a clause that names the node. */
    <R extends Reply> R reply(Class<R> type) {
      future.cancel(false);
      if (future.state() == Future.State.FAILED
          && future.exceptionNow() instanceof PermacodeException failure
          && failure.kind() != Kind.UNAVAILABLE) {
        throw PermacodeException.unavailable(
            to + " is out of reach (" + failure.getMessage() + ")");
      } else if (future.isCompletedExceptionally()) {
        throw PermacodeException.unavailable(to + " does not answer");
      }
      Reply reply = Codec.decode(Reply.class, future.resultNow());
      if (!type.isInstance(reply)) {
        throw PermacodeException.unavailable(
            to + " " + (reply instanceof Reply.Refusal no ? no.reason() : "gave a wrong reply"));
      }
      return type.cast(reply);
    }

    /** The reply to one of Raft's own requests, if one has come. */
    Optional<Reply.Ack> ack() {
      try {
        return future.isDone() && !future.isCompletedExceptionally()
            ? Optional.of(reply(Reply.Ack.class))
            : Optional.empty();
      } catch (PermacodeException refused) {
        return Optional.empty();
      }
    }
  }
}
