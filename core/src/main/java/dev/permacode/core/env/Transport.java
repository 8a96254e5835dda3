package dev.permacode.core.env;

import dev.permacode.core.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The network. A request may be lost, delayed, reordered or delivered twice, but never altered. */
public interface Transport {
  /** The largest request or reply. */
  int MAX_MESSAGE_BYTES = 64 << 20;

  /**
   * Sends a request without blocking. Neither array may change afterwards.
   *
   * <p>The future fails with {@code UNAVAILABLE} when the connection does, or {@code DENIED} when
   * it is refused over a credential, and otherwise may never complete: callers set their own
   * deadlines, and cancel it when they stop waiting. It may complete on a network thread, so what
   * is chained to it must be quick.
   */
  CompletableFuture<byte[]> call(Address to, byte[] request);

  /** The same for a request that is these arrays, end to end. */
  default CompletableFuture<byte[]> call(Address to, List<byte[]> parts) {
    return call(to, Bytes.joined(parts));
  }

  /** Whether its connections outlast its user, so that the next finds them open. */
  default boolean keepsConnections() {
    return false;
  }

  /** Sets about connecting for small calls, and returns whether there was any need. */
  default boolean prepare(Address to) {
    return false;
  }

  /** The receiving side. It runs on a network thread, so it must not block. */
  @FunctionalInterface
  interface Handler {
    CompletableFuture<byte[]> handle(byte[] request);
  }
}
