package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One voter's part in a replicated log. No method blocks. A future fails with {@code UNAVAILABLE}
 * when this voter does not lead, and may stay open while it is cut off.
 */
public interface Consensus {
  /**
   * Appends a command, and completes with what the state machine returned for it. After a failure
   * the command may still take effect, at most once, but not after a later leader's {@link
   * #barrier} has passed without it.
   */
  CompletableFuture<byte[]> submit(byte[] command);

  /** Completes when the local state machine holds every command committed before this call. */
  CompletableFuture<Boolean> barrier();

  /** The term in which this voter believes that it leads and is ready to serve; otherwise 0. */
  long leadingTerm();

  /** Whether this voter has passed the rejoin gate, and so may answer from its local state. */
  boolean rejoined();

  /** The leader, as far as this voter knows. */
  Optional<Address> leader();

  /** The voters, as far as this node knows. They differ from the seeds after a replacement. */
  List<Address> voters();

  /**
   * Gives a voter's seat to a running node that has none, and completes when that node has caught
   * up. Any voter may be asked, even while there is no leader. The old voter may be up, down or
   * asked itself; if it ever returns, it is refused and retires.
   */
  default CompletableFuture<Boolean> replaceVoter(Address gone, Address replacement) {
    return CompletableFuture.failedFuture(
        PermacodeException.invalid("This catalog's voters cannot be replaced."));
  }

  /** Asks another voter to lead, if this one does. Completes soon, with whether one took over. */
  default CompletableFuture<Boolean> handOverLead() {
    return CompletableFuture.completedFuture(false);
  }

  /** While this voter cannot serve, a sentence that says whom it waits for and what to do. */
  Optional<String> waitingFor();
}
