package dev.permacode.server.leader;

import dev.permacode.core.PermacodeException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Keeps a commit or a move from resting on a running node while another folder takes its place
 * (R10). What the node acknowledged before a displacement began is in its files, where the
 * displacement sees it. What it acknowledged later must be asked again. A node has one for all of
 * its offices, since a term can see several.
 */
public final class Displacements {
  private final AtomicLong begun = new AtomicLong();
  private final AtomicLong ended = new AtomicLong();

  /** It lasts until the log has decided on the command, however long its caller waits. */
  CompletableFuture<?> run(Supplier<CompletableFuture<?>> checkAndSubmit) {
    begun.incrementAndGet();
    try {
      return checkAndSubmit.get().whenComplete((_, _) -> ended.incrementAndGet());
    } catch (RuntimeException | Error refused) {
      ended.incrementAndGet();
      throw refused;
    }
  }

  /** Take it before the topology by which nodes are asked. */
  long mark() {
    return ended.get();
  }

  /** For when the nodes have answered. */
  void requireNoneSince(long mark) {
    if (begun.get() != mark) {
      throw PermacodeException.unavailable("A folder is taking the place of a running node.");
    }
  }
}
