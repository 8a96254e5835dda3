package dev.permacode.server;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Scheduler;
import dev.permacode.core.env.Transport;
import dev.permacode.core.protocol.Call;
import dev.permacode.core.protocol.Reply;
import java.time.Duration;
import java.util.List;

/**
 * Stops a rolling upgrade at its first node, while that node's folder can still go back. Safety
 * doesn't rest on this: to an earlier release, a node of this one is simply down.
 */
final class FullStop {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private FullStop() {}

  /** Throws if a seed answers as an earlier release. */
  static void require(NodeOptions options, Scheduler scheduler, Transport transport) {
    List<Call<Reply.Identified>> calls =
        options.seeds().stream()
            .filter(seed -> !seed.equals(options.address()))
            .map(seed -> Call.identify(scheduler, transport, seed))
            .toList();
    for (Call<Reply.Identified> call : calls) {
      try {
        call.await(PATIENCE);
      } catch (PermacodeException e) {
        if (e.kind() == Kind.TOO_OLD) {
          throw new PermacodeException(
              e.kind(), e.getMessage() + " This node's folder has not been changed.", e);
        }
      }
    }
  }
}
