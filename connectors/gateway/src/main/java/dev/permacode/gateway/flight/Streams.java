package dev.permacode.gateway.flight;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.security.Identity;
import dev.permacode.gateway.arrow.IpcMessage;
import dev.permacode.gateway.service.Turns;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The streams of one call. A connection keeps one core busy at each end, so a client may ask for
 * several. Each then has the schema, and the batches go to them in rotation, both ways. They share
 * the call's turn, version, rows' indexes and outcome.
 */
final class Streams {
  /** Each further one holds a message, which a call's memory must have room for. */
  private static final int MOST = 4;

  private final Tickets office;
  private final Exchange first;
  private final List<Exchange> all = new ArrayList<>();
  private List<Tickets.Ticket> tickets = List.of();
  private int nextToWrite;
  private Runnable beginAnswer = () -> {};

  Streams(Exchange first, Tickets office) {
    this.office = office;
    this.first = first;
    all.add(first);
  }

  void runIn(Turns.Turn turn) {
    beginAnswer = turn::beginAnswer;
    first.giveUpOn(turn::isForfeitAfter);
  }

  byte[] command() {
    return first.command();
  }

  /** Sends the client a ticket for each further stream, and waits until all have joined. */
  void widenTo(int count, Optional<Identity> caller) {
    if (count < 2 || count > MOST) {
      throw PermacodeException.invalid("\"streams\" must be from 2 to " + MOST + ".");
    }
    tickets = Stream.generate(() -> office.issue(caller, first::onReady)).limit(count - 1).toList();
    first.sendNote(String.join(" ", tickets.stream().map(it -> it.text).toList()));
    first.await(
        () -> tickets.stream().allMatch(it -> it.holder != null), "did not open all its streams");
    tickets.forEach(it -> all.add(Objects.requireNonNull(it.holder)));
    all.forEach(stream -> stream.becomeOneOf(count, first));
  }

  /** Each gives its stream's next message, or null at its end. */
  List<Supplier<@Nullable IpcMessage>> receivers() {
    return all.stream().<Supplier<@Nullable IpcMessage>>map(stream -> stream::receive).toList();
  }

  void checkCommitAsked() {
    all.forEach(Exchange::checkCommitAsked);
  }

  void sendSchema(IpcMessage schema) {
    beginAnswer.run();
    all.forEach(stream -> stream.send(schema));
  }

  void sendBatch(IpcMessage batch) {
    all.get(nextToWrite).send(batch);
    nextToWrite = (nextToWrite + 1) % all.size();
  }

  /** Drops what was read ahead, and returns the most that gRPC may still hold of the answer. */
  int finish() {
    return all.stream().mapToInt(Exchange::finish).sum();
  }

  /** Waits for the answer to leave. Once the call is closed, nothing could take the rest back. */
  void deliverOrReset(Duration time) {
    long start = System.nanoTime();
    boolean delivered = true;
    for (Exchange stream : all) {
      delivered &= stream.deliverOrReset(time.minusNanos(System.nanoTime() - start));
    }
    if (!delivered) {
      throw Status.CANCELLED
          .withDescription("The client did not read its answer.")
          .asRuntimeException();
    }
  }

  /** Has the further streams end as the first does. */
  void end(Status status) {
    tickets.forEach(it -> it.end(status));
  }
}
