package dev.permacode.web;

import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Writes an answer's body, so that a caller can keep neither memory nor a thread by it. */
final class BodyDelivery {
  /** A connection keeps a buffer of twice its largest write, for as long as it is open. */
  private static final int SLICE_BYTES = 8 << 10;

  /** The server's own limit ends a stall in such a body, as in the headers that go with it. */
  private static final int AS_SHORT_AS_HEADERS = 512;

  private BodyDelivery() {}

  /** Throws if the caller has gone, or has taken nothing for {@code patience}. */
  static void write(byte[] body, OutputStream out, Duration patience) throws IOException {
    if (body.length <= AS_SHORT_AS_HEADERS) {
      out.write(body);
      out.flush();
      return;
    }
    Thread writer = Thread.currentThread();
    for (int from = 0; from < body.length; from += SLICE_BYTES) {
      CompletableFuture<Boolean> stalled = new CompletableFuture<>();
      var _ =
          stalled
              .completeOnTimeout(true, patience.toNanos(), TimeUnit.NANOSECONDS)
              .thenAccept(
                  late -> {
                    if (late) {
                      writer.interrupt(); // which closes the channel
                    }
                  });
      try {
        out.write(body, from, Math.min(SLICE_BYTES, body.length - from));
        out.flush();
      } finally {
        stalled.complete(false);
      }
    }
  }
}
