package dev.permacode.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Transport;
import dev.permacode.core.security.Identity;
import dev.permacode.core.security.Role;
import io.netty.channel.Channel;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The answering end of a connection. */
final class Incoming extends Connection {
  private static final int SILENCE_LIMIT_SECONDS = 30;

  /** A caller that leaves this much unread is not listened to until it catches up. */
  private static final int MAX_UNSENT_BYTES = 16 << 20;

  /** Closing a socket that has unread bytes resets it, and the refusal could be lost. */
  private static final int LINGER_SECONDS = 2;

  private final String host;
  private final Service service;
  private final RequestBudget budget;
  private final ParkedReplies parked;

  /** The memory for the large request that is arriving. */
  private RequestBudget.@Nullable Share arriving;

  private int unanswered;
  private int idleSeconds;

  /** Null until the caller has been let in. */
  private @Nullable Role role;

  Incoming(
      Channel channel,
      @Nullable Tls tls,
      String host,
      Service service,
      RequestBudget budget,
      ParkedReplies parked) {
    super(channel, SILENCE_LIMIT_SECONDS, tls);
    this.role = tls == null ? Role.NODE : null;
    this.host = host;
    this.service = service;
    this.budget = budget;
    this.parked = parked;
  }

  @Override
  void meet(Identity peer) {
    role = peer.role();
    greet();
    resumeReading();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Closing twice does no harm.
  void refuse(String sentence) {
    role = null;
    stopListening();
    send(Frame.of(Frame.Kind.REFUSAL, 0, sentence.getBytes(UTF_8)));
    // A turn later, since this may be called while the pipeline is being rearranged.
    onLoop(this::greet);
    channel.eventLoop().schedule(() -> close("it was refused"), LINGER_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public boolean admit(Frame.Header header) {
    if (role == null || writer.unsentBytes() > MAX_UNSENT_BYTES) {
      return false;
    }
    if (!header.isLarge()) {
      return true;
    }
    if (header.kind() != Frame.Kind.REQUEST) {
      throw PermacodeException.damaged("it sent an oversized frame");
    }
    if (arriving == null) {
      arriving = budget.queueLarge(header.length(), () -> onLoop(this::resumeReading));
    }
    return arriving.isGranted();
  }

  @Override
  public void receive(Frame frame) {
    idleSeconds = 0;
    long callId = frame.header().callId();
    switch (frame.header().kind()) {
      case REQUEST -> handle(Objects.requireNonNull(role), frame);
      case CLAIM -> {
        byte[] reply = parked.take(frame.body());
        send(
            reply == null
                ? failure(callId, "its reply expired before it was fetched.")
                : Frame.of(Frame.Kind.REPLY, callId, reply));
      }
      case FORFEIT -> parked.take(frame.body());
      case NAME -> send(Frame.of(Frame.Kind.NAME, 0, host.getBytes(UTF_8)));
      case PULSE -> {}
      case REPLY, FAILURE, TICKET, REFUSAL ->
          throw PermacodeException.damaged("it sent a reply in place of a request");
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The chained step sends the outcome.
  private void handle(Role sender, Frame request) {
    Frame.Header header = request.header();
    RequestBudget.Share share = header.isLarge() ? arriving : budget.takeSmall(header.length());
    arriving = null;
    if (share == null) {
      send(failure(header.callId(), "it has too many open requests. Try again."));
      return;
    }
    unanswered++;
    CompletableFuture.completedFuture(request.body())
        .thenCompose(body -> service.handle(sender, body))
        .thenApply(reply -> answer(header, reply))
        .exceptionally(thrown -> failure(header.callId(), describe(thrown)))
        .thenAccept(
            answer -> {
              share.release();
              onLoop(
                  () -> {
                    unanswered--;
                    send(answer);
                  });
            });
  }

  private Frame answer(Frame.Header request, byte[] reply) {
    if (reply.length > Transport.MAX_MESSAGE_BYTES) {
      return failure(request.callId(), "its reply is larger than a message may be.");
    }
    return reply.length > Frame.MAX_SMALL_BYTES && !request.isLarge()
        ? Frame.of(Frame.Kind.TICKET, request.callId(), parked.park(reply, channel.eventLoop()))
        : Frame.of(Frame.Kind.REPLY, request.callId(), reply);
  }

  private static Frame failure(long callId, String why) {
    return Frame.of(Frame.Kind.FAILURE, callId, why.getBytes(UTF_8));
  }

  /** Only our own sentences are sent, since other messages may quote a user's values. */
  private static String describe(Throwable thrown) {
    Throwable cause =
        thrown instanceof CompletionException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    return cause instanceof PermacodeException known
        ? known.getMessage()
        : "it failed with " + cause.getClass().getName() + ".";
  }

  @Override
  boolean hasOpenCalls() {
    return unanswered > 0;
  }

  @Override
  void everySecond() {
    // Callers close their idle connections first, so this only clears up after those that vanish.
    idleSeconds = unanswered > 0 || arriving != null ? 0 : idleSeconds + 1;
    if (idleSeconds > 2 * Outgoing.IDLE_LIMIT_SECONDS) {
      close("it is idle");
    }
  }

  @Override
  void closed(String reason) {
    if (arriving != null) {
      arriving.release();
      arriving = null;
    }
  }
}
