package dev.permacode.net;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import dev.permacode.core.env.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** One user's share of a transport that outlives it. Closing it ends only that user's calls. */
public final class SharedTransport implements Transport, AutoCloseable {
  private final Transport connections;
  private final Map<Object, CompletableFuture<byte[]>> open = new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  public SharedTransport(Transport connections) {
    this.connections = connections;
  }

  @Override
  public CompletableFuture<byte[]> call(Address to, byte[] request) {
    return call(to, List.of(request));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The chained step only tidies up.
  public CompletableFuture<byte[]> call(Address to, List<byte[]> request) {
    CompletableFuture<byte[]> reply =
        isClosed ? new CompletableFuture<>() : connections.call(to, request);
    Object call = new Object();
    open.put(call, reply);
    reply.whenComplete((answer, failure) -> open.remove(call));
    if (isClosed) {
      close();
    }
    return reply;
  }

  @Override
  public boolean keepsConnections() {
    return true;
  }

  @Override
  public boolean prepare(Address to) {
    return connections.prepare(to);
  }

  @Override
  public void close() {
    isClosed = true;
    for (CompletableFuture<byte[]> reply : open.values()) {
      reply.completeExceptionally(PermacodeException.unavailable("This client has been closed."));
    }
  }
}
