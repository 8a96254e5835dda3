package dev.permacode.net;

import dev.permacode.core.security.Caller;
import java.util.concurrent.CompletableFuture;

/** What answers a port. It runs on a network thread, so it must not block. */
@FunctionalInterface
public interface Service {
  CompletableFuture<byte[]> handle(Caller caller, byte[] request);
}
