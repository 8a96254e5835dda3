package dev.permacode.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Transport;
import dev.permacode.core.security.Caller;
import dev.permacode.core.security.Identity;
import dev.permacode.core.security.Role;
import dev.permacode.net.FrameReader.Admission;
import io.netty.channel.Channel;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The answering end of a connection. */
final class Incoming extends Connection {
  private static final int SILENCE_LIMIT_SECONDS = 30;

  /** For a peer that never sends a frame. Callers close their own idle connections. */
  private static final int MUTE_LIMIT_SECONDS = 120;

  /** How long a caller may dawdle over a request whose memory others need. */
  private static final int SENDING_IN_THE_WAY_SECONDS = 2;

  /** The same for replies. It is longer, since a socket takes bytes in large gulps. */
  private static final int FETCHING_IN_THE_WAY_SECONDS = 5;

  /** A caller that leaves this much unread is not listened to until it catches up. */
  private static final int MAX_UNSENT_BYTES = 16 << 20;

  private static final int MAX_UNSENT_FRAMES = 4096;

  /** For the frames that are not requests, which no budget counts. */
  private static final int MAX_CONTROL_BYTES = 1 << 10;

  /** Closing a socket that has unread bytes resets it, and the refusal could be lost. */
  private static final int LINGER_SECONDS = 2;

  private final String host;
  private final Service service;
  private final ServerMemory memory;
  private final ReplyBudget.Account reservedReplies;
  private final ReplyBudget.Account otherReplies;

  /** By call id, the open calls that are dropped if their callers give up. */
  private final Map<Long, OpenCall> droppable = new ConcurrentHashMap<>();

  private final Dawdling sending = new Dawdling();
  private final Dawdling fetching = new Dawdling();

  /** The memory for the request that is arriving. */
  private RequestBudget.@Nullable Share arriving;

  private int unanswered;
  private boolean hasSpoken;
  private int muteSeconds;

  /** Null until the caller has been let in. */
  private @Nullable Role role;

  private volatile Optional<Identity> identity = Optional.empty();

  Incoming(Channel channel, @Nullable Tls tls, String host, Service service, ServerMemory memory) {
    super(channel, SILENCE_LIMIT_SECONDS, tls);
    this.role = tls == null ? Role.NODE : null;
    this.host = host;
    this.service = service;
    this.memory = memory;
    this.reservedReplies = memory.reservedReplies.new Account();
    this.otherReplies = memory.otherReplies.new Account();
  }

  @Override
  void meet(Identity peer) {
    role = peer.role();
    identity = Optional.of(peer);
    greet();
    resumeReading();
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Closing twice does no harm.
  void refuse(String sentence) {
    role = null;
    stopListening();
    send(MessageFrame.of(MessageFrame.Kind.REFUSAL, 0, sentence.getBytes(UTF_8)));
    // A turn later, since this may be called while the pipeline is being rearranged.
    onLoop(this::greet);
    channel.eventLoop().schedule(() -> close("it was refused"), LINGER_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public Admission admit(MessageFrame.Header header) {
    if (role == null || writer.unsentFrames() > MAX_UNSENT_FRAMES) {
      return Admission.LATER;
    } else if (header.kind() != MessageFrame.Kind.REQUEST) {
      if (header.length() > MAX_CONTROL_BYTES) {
        throw PermacodeException.damaged("it sent an oversized frame");
      }
      return Admission.NOW;
    } else if (header.length() > memory.maxRequestBytes) {
      return turnAway(
          header,
          "a request of %d bytes is over its limit of %d."
              .formatted(header.length(), memory.maxRequestBytes));
    } else if (arriving == null && writer.unsentBytes() > MAX_UNSENT_BYTES) {
      return Admission.LATER;
    }
    if (arriving == null) {
      sending.reset();
      arriving =
          header.isLarge()
              ? memory.requests.queueLarge(header.length(), () -> onLoop(this::resumeReading))
              : memory.requests.takeSmall(header.length());
    }
    if (arriving == null) {
      return turnAway(header, "it has too many open requests. Try again.");
    }
    return arriving.isGranted() ? Admission.NOW : Admission.LATER;
  }

  private Admission turnAway(MessageFrame.Header request, String why) {
    send(failure(request.callId(), why));
    return Admission.NEVER;
  }

  @Override
  public void receive(MessageFrame frame) {
    hasSpoken = true;
    long callId = frame.header().callId();
    switch (frame.header().kind()) {
      case REQUEST -> handle(frame);
      case CLAIM -> {
        ParkedReplies.Parked parked = memory.parked.take(frame.body());
        if (parked == null) {
          send(failure(callId, "its reply expired before it was fetched."));
        } else {
          send(
              MessageFrame.of(MessageFrame.Kind.REPLY, callId, parked.reply()),
              parked.share()::release);
        }
      }
      case FORFEIT -> {
        memory.parked.discard(frame.body());
        OpenCall call = droppable.get(callId);
        if (call != null) {
          call.givenUp = true;
        }
      }
      case NAME -> send(MessageFrame.of(MessageFrame.Kind.NAME, 0, host.getBytes(UTF_8)));
      case PULSE -> {}
      case REPLY, FAILURE, TICKET, REFUSAL ->
          throw PermacodeException.damaged("it sent a reply in place of a request");
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The chained step sends the outcome.
  private void handle(MessageFrame request) {
    OpenCall call =
        new OpenCall(
            Objects.requireNonNull(role), request.header(), Objects.requireNonNull(arriving));
    arriving = null;
    unanswered++;
    CompletableFuture.completedFuture(request.body())
        .thenCompose(body -> service.handle(call, body))
        .thenApply(call::frameOf)
        .exceptionally(thrown -> failure(call.request.callId(), describe(thrown)))
        .thenAccept(call::answer);
  }

  /** A request that has arrived, with the memory that it and its reply hold. */
  private final class OpenCall implements Caller {
    private final Role sender;
    private final MessageFrame.Header request;
    private final RequestBudget.Share requestShare;
    private volatile ReplyBudget.Share replyShare = otherReplies.open();
    private volatile boolean givenUp;

    OpenCall(Role sender, MessageFrame.Header request, RequestBudget.Share requestShare) {
      this.sender = sender;
      this.request = request;
      this.requestShare = requestShare;
    }

    @Override
    public Role role() {
      return sender;
    }

    @Override
    public Optional<Identity> identity() {
      return identity;
    }

    @Override
    public boolean isGone() {
      return givenUp || !channel.isActive();
    }

    @Override
    public void heedGivingUp() {
      droppable.put(request.callId(), this);
    }

    @Override
    public void stopCountingRequest() {
      requestShare.release();
    }

    @Override
    public boolean hasRoomForAnswer() {
      return otherReplies.hasRoom();
    }

    @Override
    public CompletableFuture<?> reserveAnswer(int bytes) {
      // Large requests that find no room wait in their sockets, but small ones are refused.
      replyShare = reservedReplies.queue(bytes, request.isLarge() ? 0 : requestShare.bytes);
      heedGivingUp();
      return replyShare.granted;
    }

    MessageFrame frameOf(List<byte[]> reply) {
      return MessageFrame.length(reply) > Transport.MAX_MESSAGE_BYTES
          ? failure(request.callId(), "its reply is larger than a message may be.")
          : MessageFrame.of(MessageFrame.Kind.REPLY, request.callId(), reply);
    }

    /** Runs on the thread that made the reply, so that it counts before another is made. */
    void answer(MessageFrame reply) {
      replyShare.resize(reply.header().length());
      requestShare.release();
      droppable.remove(request.callId());
      onLoop(
          () -> {
            unanswered--;
            if (reply.header().isLarge() && !request.isLarge() && channel.isActive()) {
              byte[] ticket = memory.parked.park(reply.parts(), replyShare, channel.eventLoop());
              send(MessageFrame.of(MessageFrame.Kind.TICKET, request.callId(), ticket));
            } else {
              send(reply, replyShare::release);
            }
          });
    }
  }

  private static MessageFrame failure(long callId, String why) {
    return MessageFrame.of(MessageFrame.Kind.FAILURE, callId, why.getBytes(UTF_8));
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
  boolean needsTicks() {
    return !hasSpoken;
  }

  @Override
  void everySecond() {

    int slowToSend = sending.tick(arriving != null && arriving.isGranted(), receivedBytes());
    int slowToFetch = fetching.tick(!channel.isWritable(), writer.sentBytes());
    if (!hasSpoken && arriving == null && ++muteSeconds > MUTE_LIMIT_SECONDS) {
      close("it is idle");
    } else if (slowToSend > SENDING_IN_THE_WAY_SECONDS
        && Objects.requireNonNull(arriving).isInTheWay()) {
      close("it has stopped sending, and others wait");
    } else if (slowToFetch > FETCHING_IN_THE_WAY_SECONDS && othersWaitForItsReplies()) {
      close("it has stopped reading, and others wait");
    }
  }

  /** Its open requests may be waiting for the room that its replies take. */
  private boolean othersWaitForItsReplies() {
    return memory.reservedReplies.isFull()
        || memory.otherReplies.isFull()
        || (unanswered > 0 && memory.requests.hasWaiters());
  }

  @Override
  void closed(String reason) {
    reservedReplies.close();
    if (arriving != null) {
      arriving.release();
      arriving = null;
    }
  }
}
