package dev.permacode.net;

import dev.permacode.core.security.Role;
import java.util.concurrent.CompletableFuture;

/** What answers a port. It runs on a network thread, so it must not block. */
@FunctionalInterface
public interface Service {
  /** On a port without TLS, every caller counts as a node. */
  CompletableFuture<byte[]> handle(Role caller, byte[] request);
}
