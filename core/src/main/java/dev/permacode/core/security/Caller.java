package dev.permacode.core.security;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The sender of one request, as its server sees it. Any thread may ask. */
public interface Caller {
  /** A node that stays, and takes every answer at once. */
  Caller TRUSTED =
      new Caller() {
        @Override
        public Role role() {
          return Role.NODE;
        }

        @Override
        public boolean isGone() {
          return false;
        }

        @Override
        public boolean hasRoomForAnswer() {
          return true;
        }

        @Override
        public CompletableFuture<?> reserveAnswer(int bytes) {
          return CompletableFuture.completedFuture(true);
        }
      };

  /** On a port without TLS, every caller that is let in counts as a node. */
  Role role();

  /** Empty on a port without TLS. */
  default Optional<Identity> identity() {
    return Optional.empty();
  }

  default Limits limits() {
    return identity().map(Identity::limits).orElse(Limits.NONE);
  }

  /** Whether its connection has closed, or it has given up a call for which that is heeded. */
  boolean isGone();

  /** For a request that has no effect but its answer. Reserving an answer implies it. */
  default void heedGivingUp() {}

  /** For a request that will wait long, once its bytes count in a budget other than the port's. */
  default void stopCountingRequest() {}

  /** False while the answers that have yet to leave take all the memory that it may have. */
  boolean hasRoomForAnswer();

  /**
   * For an answer that may be far larger than its request. Completes when there is memory for it,
   * and fails if the caller goes first. Throws {@code UNAVAILABLE} if too many wait. Call it at
   * most once.
   */
  CompletableFuture<?> reserveAnswer(int bytes);
}
