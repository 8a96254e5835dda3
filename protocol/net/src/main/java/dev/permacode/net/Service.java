package dev.permacode.net;

import dev.permacode.core.security.Caller;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** What answers a port. It runs on a network thread, so it must not block. */
@FunctionalInterface
public interface Service {
  /** The reply is one or more arrays, end to end. None may change afterwards. */
  CompletableFuture<List<byte[]>> handle(Caller caller, byte[] request);

  /** For replies that are one array each. */
  static Service whole(BiFunction<Caller, byte[], CompletableFuture<byte[]>> handler) {
    return (caller, request) -> handler.apply(caller, request).thenApply(List::of);
  }
}
