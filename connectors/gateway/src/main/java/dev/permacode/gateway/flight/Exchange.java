package dev.permacode.gateway.flight;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import dev.permacode.core.PermacodeException;
import dev.permacode.gateway.arrow.IpcMessage;
import dev.permacode.gateway.service.CallBudget;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.arrow.flight.impl.Flight.FlightData;
import org.jspecify.annotations.Nullable;

/**
 * One DoExchange stream, as blocking reads and writes that keep pace with the client. Only a stream
 * that the client ended has an end: one that broke or was cancelled throws.
 */
final class Exchange extends ServerCall.Listener<FlightData> {
  private static final ByteString COMMIT = ByteString.copyFromUtf8("commit");
  private static final int READ_AHEAD_MESSAGES = 2;
  private static final int WRITE_AHEAD_BYTES = 4 << 20;
  private static final long NANOS_BETWEEN_LOOKS = TimeUnit.SECONDS.toNanos(1);

  private final ServerCall<FlightData, FlightData> call;
  private final Duration idleLimit;
  private final Runnable checkCaller;
  private final Queue<FlightData> received = new ArrayDeque<>();
  private Predicate<Duration> isTooSilent = _ -> false;
  private boolean hasReadOnlyCommand;
  private boolean ended;
  private boolean cancelled;
  private boolean commitAsked;
  private boolean answering;
  private boolean finished;
  private int writeAheadBytes = WRITE_AHEAD_BYTES;
  private int mostUnreadBytes;

  /** {@code checkCaller} throws once the caller may do no more, and runs at every step. */
  Exchange(ServerCall<FlightData, FlightData> call, Duration idleLimit, Runnable checkCaller) {
    this.checkCaller = checkCaller;
    this.call = call;
    this.idleLimit = idleLimit;
    call.setOnReadyThreshold(WRITE_AHEAD_BYTES);
  }

  void readAhead(int messages) {
    call.request(messages);
  }

  /** Such a silence ends the call before the idle limit. */
  void giveUpOn(Predicate<Duration> silence) {
    isTooSilent = silence;
  }

  /** A call's streams share its turn, and the room for its answer. */
  void becomeOneOf(int streams, Exchange first) {
    isTooSilent = first.isTooSilent;
    writeAheadBytes = WRITE_AHEAD_BYTES / streams;
    call.setOnReadyThreshold(writeAheadBytes);
  }

  /** The descriptor's command. No row is read yet, since the call may have to wait again. */
  synchronized byte[] command() {
    readAhead(1);
    hasReadOnlyCommand = true;
    await(() -> ended || !received.isEmpty(), "sent nothing");
    // It stays in the queue, since the first message may carry the schema as well.
    FlightData first = received.peek();
    if (first != null) {
      checkReadable(first);
    }
    if (first == null || first.getFlightDescriptor().getCmd().isEmpty()) {
      throw PermacodeException.invalid(
          "The descriptor must be a command, such as {\"op\": \"encode\", \"dictionary\": \"d\"}.");
    }
    if (first.getFlightDescriptor().getCmd().size() > CallBudget.JSON_BYTES) {
      throw failure(
          Status.RESOURCE_EXHAUSTED,
          "The command is over %d MiB. Send the rows as the table."
              .formatted(CallBudget.JSON_BYTES >> 20));
    }
    return first.getFlightDescriptor().getCmd().toByteArray();
  }

  /** The next message of the client's table, or null at its end. */
  synchronized @Nullable IpcMessage receive() {
    if (hasReadOnlyCommand) {
      readAhead(READ_AHEAD_MESSAGES - 1);
      hasReadOnlyCommand = false;
    }
    while (true) {
      await(() -> ended || !received.isEmpty(), "sent nothing, and didn't call done_writing,");
      FlightData next = received.poll();
      if (next == null) {
        return null;
      }
      call.request(1);
      checkReadable(next);
      if (commitAsked) {
        throw PermacodeException.invalid("Something was sent after \"commit\". Send that last.");
      }
      commitAsked = next.getAppMetadata().equals(COMMIT);
      if (!next.getDataHeader().isEmpty()) {
        return new IpcMessage(
            next.getDataHeader().asReadOnlyByteBuffer(), next.getDataBody().asReadOnlyByteBuffer());
      }
    }
  }

  /** A message without a header is passed over, so it must hold nothing that could be rows. */
  private static void checkReadable(FlightData message) {
    if (message.getDataHeader().isEmpty()
        && !(message.getDataBody().isEmpty() && message.getUnknownFields().asMap().isEmpty())) {
      throw PermacodeException.invalid(
          "A message is not Flight data, so nothing was done. Check the program that wrote it.");
    }
  }

  /** An end is not enough: a client that fails halfway also ends its stream, as it cleans up. */
  synchronized void checkCommitAsked() {
    checkMayGoOn();
    if (!commitAsked) {
      throw PermacodeException.invalid(
          "The stream ended without the metadata \"commit\", so nothing was loaded. Send that after"
              + " the last row: in Python, writer.write_metadata(b\"commit\").");
    }
  }

  void send(IpcMessage message) {
    send(
        FlightData.newBuilder()
            .setDataHeader(unsafeWrap(message.header()))
            .setDataBody(unsafeWrap(message.body()))
            .build());
  }

  void sendNote(String note) {
    send(FlightData.newBuilder().setAppMetadata(ByteString.copyFromUtf8(note)).build());
  }

  private void send(FlightData data) {
    if (!answering) {
      // No sooner: once headers are out, gRPC refuses too large a batch without saying why.
      call.sendHeaders(new Metadata());
      answering = true;
    }
    await(call::isReady, "read nothing");
    mostUnreadBytes = Math.min(mostUnreadBytes, writeAheadBytes) + data.getSerializedSize();
    call.sendMessage(data);
  }

  /** Drops what was read ahead, and returns the most that gRPC may still hold of the answer. */
  synchronized int finish() {
    finished = true;
    received.clear();
    return mostUnreadBytes;
  }

  /** Returns whether the answer left in time. */
  boolean deliverOrReset(Duration time) {
    call.setOnReadyThreshold(1);
    if (answering && !comesTrue(call::isReady, time)) {
      call.sendMessage(FlightDataMarshaller.RESET);
      comesTrue(() -> cancelled, idleLimit);
      return false;
    }
    return true;
  }

  void await(BooleanSupplier condition, String otherwise) {
    long start = System.nanoTime();
    if (!comesTrue(condition, idleLimit)) {
      long seconds = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - start);
      throw failure(
          Status.DEADLINE_EXCEEDED, "The client %s for %d s.".formatted(otherwise, seconds));
    }
    checkMayGoOn();
  }

  /** It also counts as true if the call is cancelled. */
  private synchronized boolean comesTrue(BooleanSupplier condition, Duration time) {
    long start = System.nanoTime();
    while (!cancelled && !condition.getAsBoolean()) {
      long waited = System.nanoTime() - start;
      long left = time.toNanos() - waited;
      if (left <= 0 || isTooSilent.test(Duration.ofNanos(waited))) {
        return false;
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, Math.min(left, NANOS_BETWEEN_LOOKS));
      } catch (InterruptedException e) {
        throw failure(Status.UNAVAILABLE, "The gateway is stopping.");
      }
    }
    return true;
  }

  private synchronized void checkMayGoOn() {
    if (cancelled) {
      throw failure(Status.CANCELLED, "The call was cancelled.");
    }
    checkCaller.run();
  }

  private static StatusRuntimeException failure(Status status, String sentence) {
    return status.withDescription(sentence).asRuntimeException();
  }

  @Override
  public synchronized void onMessage(FlightData message) {
    if (!finished) {
      received.add(message);
    }
    notifyAll();
  }

  @Override
  public synchronized void onHalfClose() {
    ended = true;
    notifyAll();
  }

  @Override
  public synchronized void onCancel() {
    cancelled = true;
    received.clear();
    notifyAll();
  }

  /** Before the answer is done, this means that gRPC has ended the call by itself. */
  @Override
  public void onComplete() {
    onCancel();
  }

  @Override
  public synchronized void onReady() {
    notifyAll();
  }
}
