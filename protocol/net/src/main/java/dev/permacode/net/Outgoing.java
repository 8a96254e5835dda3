package dev.permacode.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.security.Identity;
import dev.permacode.core.security.Role;
import io.netty.channel.Channel;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The calling end of a connection. */
final class Outgoing extends Connection {
  /** Over an hour, so that an hourly job meets no handshakes. */
  private static final int KEPT_MINUTES = 90;

  private static final int SILENCE_LIMIT_SECONDS = 5;
  private static final long REFUSAL_STANDS_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How long a connection is used if the node at its end goes by another name than was dialled. */
  private static final int ALIAS_SECONDS = 2;

  private record Ending(PermacodeException.Kind kind, String message, long atNanos) {}

  /** Opens once the peer has told its name, or the connection has ended. */
  final CountDownLatch firstWord = new CountDownLatch(1);

  private final Address peer;
  private final BiConsumer<byte[], CompletableFuture<byte[]>> claimer;
  private final Map<Long, CompletableFuture<byte[]>> calls = new ConcurrentHashMap<>();
  private final AtomicLong lastCallId = new AtomicLong();
  private final AtomicReference<@Nullable Ending> ending = new AtomicReference<>();

  /** Counts cancelled calls too, or callers with short deadlines would hide a dead peer. */
  private int unanswered;

  private int idleSeconds;
  private Runnable ifNameIsOwn = () -> {};
  private boolean alias;
  private int ageSeconds;
  private volatile boolean retired;
  private volatile @Nullable Future<?> expiry;

  /** The claimer takes a ticket, and completes the future with the reply that it stands for. */
  Outgoing(
      Channel channel,
      @Nullable Tls tls,
      Address peer,
      BiConsumer<byte[], CompletableFuture<byte[]>> claimer) {
    super(channel, SILENCE_LIMIT_SECONDS, tls);
    this.peer = peer;
    this.claimer = claimer;
  }

  /** May be called from any thread. */
  @SuppressWarnings("FutureReturnValueIgnored") // The chained step only tidies up.
  void call(MessageFrame.Kind kind, List<byte[]> body, CompletableFuture<byte[]> reply) {
    long callId = lastCallId.incrementAndGet();
    MessageFrame frame = MessageFrame.of(kind, callId, body);
    calls.put(callId, reply);
    boolean accepted = ending.get() == null && onLoop(() -> start(frame));
    if (!accepted) {
      closed("this process is closing its connections");
    }
    MessageFrame.Header header = frame.header();
    reply.whenComplete(
        (value, failure) -> {
          if (calls.remove(callId) != null && kind == MessageFrame.Kind.REQUEST) {
            onLoop(() -> giveUp(header));
          }
        });
  }

  /** A peer soon closes a connection that has never been used. Returns whether this is one. */
  boolean keepOpen() {
    return expiry == null
        && onLoop(
            () -> {
              keepForAWhile();
              send(MessageFrame.of(MessageFrame.Kind.PULSE, 0, MessageFrame.EMPTY));
            });
  }

  private void keepForAWhile() {
    if (expiry == null && channel.isOpen()) {
      retireUnlessUsedAgain();
    }
  }

  private void giveUp(MessageFrame.Header request) {
    if (writer.withdraw(request)) {
      unanswered--;
    } else {
      send(MessageFrame.of(MessageFrame.Kind.FORFEIT, request.callId(), MessageFrame.EMPTY));
    }
  }

  private void start(MessageFrame frame) {
    keepForAWhile();
    idleSeconds = 0;
    unanswered++;
    send(frame);
  }

  /**
   * Finds out whether the peer goes by the name that was dialled. If not, the name may stand for
   * several nodes, or its address may have passed to another. Only the name service can tell, so
   * the connection soon takes no more calls. Runs on the event loop.
   */
  void askName(Runnable ifOwn) {
    ifNameIsOwn = ifOwn;
    start(MessageFrame.of(MessageFrame.Kind.NAME, 0, MessageFrame.EMPTY));
  }

  private void hearName(String host) {
    firstWord.countDown();
    unanswered--;
    alias = !host.equalsIgnoreCase(peer.host());
    if (!alias) {
      ifNameIsOwn.run();
    }
  }

  int load() {
    return calls.size();
  }

  /** A refused connection stays to fail calls for a while, so that retries cost no handshakes. */
  boolean isSpent() {
    Ending end = ending.get();
    return end == null
        ? retired
        : end.kind() != PermacodeException.Kind.DENIED
            || System.nanoTime() - end.atNanos() > REFUSAL_STANDS_NANOS;
  }

  @Override
  void meet(Identity server) {
    if (server.role() == Role.NODE) {
      greet();
    } else {
      refuse("It has a client's credential, and so is not a node. Check the address.");
    }
  }

  @Override
  void refuse(String sentence) {
    end(PermacodeException.Kind.DENIED, "Cannot use " + peer + ". " + sentence);
    close("it was refused");
  }

  @Override
  void unreadable(RuntimeException failure) {
    if (failure instanceof PermacodeException e
        && (e.kind() == PermacodeException.Kind.TOO_OLD
            || e.kind() == PermacodeException.Kind.TOO_NEW)) {
      end(e.kind(), "Cannot use " + peer + ". " + e.getMessage());
    }
    super.unreadable(failure);
  }

  @Override
  public FrameReader.Admission admit(MessageFrame.Header header) {
    return FrameReader.Admission.NOW;
  }

  @Override
  public void receive(MessageFrame frame) {
    MessageFrame.Kind kind = frame.header().kind();
    if (kind == MessageFrame.Kind.PULSE) {
      return;
    } else if (kind == MessageFrame.Kind.NAME) {
      hearName(new String(frame.body(), UTF_8));
      return;
    } else if (kind == MessageFrame.Kind.REFUSAL) {
      refuse(new String(frame.body(), UTF_8));
      return;
    }
    if (kind != MessageFrame.Kind.REPLY
        && kind != MessageFrame.Kind.FAILURE
        && kind != MessageFrame.Kind.TICKET) {
      throw PermacodeException.damaged("it sent a request in place of a reply");
    }
    unanswered--;
    CompletableFuture<byte[]> reply = calls.remove(frame.header().callId());
    if (reply == null) {
      if (kind == MessageFrame.Kind.TICKET) {
        send(MessageFrame.of(MessageFrame.Kind.FORFEIT, 0, frame.body()));
      }
    } else if (kind == MessageFrame.Kind.REPLY) {
      reply.complete(frame.body());
    } else if (kind == MessageFrame.Kind.TICKET) {
      claimer.accept(frame.body(), reply);
    } else {
      String why = new String(frame.body(), UTF_8);
      reply.completeExceptionally(
          PermacodeException.unavailable(peer + " could not answer: " + why));
    }
  }

  @Override
  boolean hasOpenCalls() {
    return unanswered > 0;
  }

  @Override
  void everySecond() {
    idleSeconds = calls.isEmpty() ? idleSeconds + 1 : 0;
    if (retired && idleSeconds > 1) {
      close("the connection was closing for lack of use");
    } else if (++ageSeconds >= ALIAS_SECONDS && alias && !retired) {
      retire();
    }
  }

  @Override
  boolean needsTicks() {
    return alias || retired;
  }

  private void retire() {
    retired = true;
    // A call may have chosen this connection just now.
    idleSeconds = 0;
    wake();
  }

  private void retireUnlessUsedAgain() {
    long lastCall = lastCallId.get();
    Runnable check =
        () -> {
          if (lastCallId.get() == lastCall) {
            retire();
          } else {
            retireUnlessUsedAgain();
          }
        };
    expiry = channel.eventLoop().schedule(check, KEPT_MINUTES, TimeUnit.MINUTES);
  }

  /** May be called from any thread, and again. The first reason stands. */
  @Override
  void closed(String reason) {
    Optional.ofNullable(expiry).ifPresent(timer -> timer.cancel(false));
    end(PermacodeException.Kind.UNAVAILABLE, "Cannot reach " + peer + ": " + reason + ".");
  }

  private void end(PermacodeException.Kind kind, String message) {
    ending.compareAndSet(null, new Ending(kind, message, System.nanoTime()));
    firstWord.countDown();
    Ending first = Objects.requireNonNull(ending.get());
    for (CompletableFuture<byte[]> reply : List.copyOf(calls.values())) {
      reply.completeExceptionally(new PermacodeException(first.kind(), first.message()));
    }
  }
}
