package dev.permacode.core.protocol;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Transport;
import dev.permacode.core.wire.Codec;
import dev.permacode.core.wire.FormatLevel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A request on its way. */
public final class Call<R extends Reply> {
  /** The longest that a receiver holds a request while it waits for something to report. */
  public static final Duration HOLD = Duration.ofMillis(400);

  private final Scheduler scheduler;
  private final Address address;
  private final long startNanos;
  private final CompletableFuture<byte[]> future;

  Call(Scheduler scheduler, Transport transport, Address address, Envelope envelope) {
    this.scheduler = scheduler;
    this.address = address;
    this.future =
        address.port() == 0
            ? CompletableFuture.failedFuture(
                PermacodeException.unavailable("Node " + address + " has no address."))
            : transport.call(address, envelope.encodeInParts());
    this.startNanos = scheduler.nanoTime();
  }

  public static <R extends Reply> Call<R> toNode(
      Scheduler scheduler,
      Transport transport,
      Topology topology,
      int node,
      NodeRequest<R> request) {
    Envelope envelope = new Envelope(topology.cluster(), node, topology.revision(), request);
    FormatLevel.requireAllowed(Envelope.class, envelope, topology.level());
    return new Call<>(scheduler, transport, topology.member(node).address(), envelope);
  }

  public static <R extends Reply> Call<R> toCatalog(
      Scheduler scheduler, Transport transport, Address voter, long cluster, Request<R> request) {
    return new Call<>(
        scheduler, transport, voter, new Envelope(cluster, Envelope.ANY_NODE, 0, request));
  }

  public static Call<Reply.Identified> identify(
      Scheduler scheduler, Transport transport, Address address) {
    Envelope envelope =
        new Envelope(Envelope.ANY_CLUSTER, Envelope.ANY_NODE, 0, new NodeRequest.Identify());
    return new Call<>(scheduler, transport, address, envelope);
  }

  /** Completes when the call has been answered or has failed. */
  public CompletableFuture<?> future() {
    return future;
  }

  public boolean isDone() {
    return future.isDone();
  }

  public Duration age() {
    return scheduler.since(startNanos);
  }

  public void cancel() {
    future.cancel(false);
  }

  /** Waits for the answer until the call has reached the given age. Throws if it is a failure. */
  public R await(Duration maxAge) {
    scheduler.await(future, maxAge.minus(age()));
    return result();
  }

  /** The answer. Throws if it is a failure, or has not come: the call is then given up. */
  public R result() {
    return expected(reply());
  }

  /** The answer in a reply that a relay has passed on. Throws if it is a failure. */
  @SuppressWarnings("TypeParameterUnusedInFormals") // The caller knows the request.
  public static <R extends Reply> R resultOf(byte[] reply) {
    return expected(Codec.decode(Reply.class, reply));
  }

  public static PermacodeException late(Address node) {
    return PermacodeException.unavailable("Node " + node + " did not answer in time.");
  }

  // Request<R> fixes the type of every answer but these two.
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  private static <R extends Reply> R expected(Reply reply) {
    if (reply instanceof Reply.Failure failure) {
      throw new PermacodeException(failure.kind(), failure.message());
    } else if (reply instanceof Reply.Elsewhere elsewhere) {
      throw PermacodeException.unavailable(elsewhere.reason());
    }
    return (R) reply;
  }

  /** Whatever the node has replied. Throws if it has not: the call is then given up. */
  public Reply reply() {
    if (future.cancel(false)) {
      throw late(address);
    }
    return Codec.decode(Reply.class, scheduler.join(future));
  }
}
