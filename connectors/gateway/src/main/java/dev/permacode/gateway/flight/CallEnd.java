package dev.permacode.gateway.flight;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows when a call is over: its answer has left, its caller has gone, or gRPC has refused it. A
 * tracer hears of that before gRPC writes anything, and a listener only later.
 */
final class CallEnd extends ServerStreamTracer {
  static final Factory FOR_EACH_CALL =
      new Factory() {
        @Override
        public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
          return new CallEnd();
        }
      };

  private static final Context.Key<CallEnd> KEY = Context.key("end");

  private boolean over;
  private @Nullable Thread waitingForTurn;

  /** That of the call which this thread is accepting. */
  static CallEnd current() {
    return Objects.requireNonNull(KEY.get());
  }

  @Override
  public Context filterContext(Context context) {
    return context.withValue(KEY, this);
  }

  @Override
  public synchronized void streamClosed(Status status) {
    over = true;
    if (waitingForTurn != null) {
      waitingForTurn.interrupt();
    }
  }

  /** Waits for a turn only for as long as the caller does. */
  <T> T awaitTurn(Supplier<T> waiting) {
    synchronized (this) {
      if (over) {
        throw Status.CANCELLED.asRuntimeException();
      }
      waitingForTurn = Thread.currentThread();
    }
    try {
      return waiting.get();
    } finally {
      synchronized (this) {
        waitingForTurn = null;
        Thread.interrupted();
      }
    }
  }

  /** A second status on one stream would break the connection, and every call on it. */
  synchronized void close(ServerCall<?, ?> call, Status status) {
    if (!over) {
      call.close(status, new Metadata());
    }
  }
}
