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

  /**
   * Whether the voters' surviving disks can't prove that they hold every committed command. Nothing
   * is then elected, appended or cut until a missing disk returns, or {@link #acceptLoss} is
   * called.
   */
  default boolean awaitsWordOnLoss() {
    return false;
  }

  /**
   * The operator's word to go on from the best log that survives. Once this completes, the command
   * is applied after all of that log, before any later command and before any leader serves. It
   * fails with {@code UNAVAILABLE} unless this node {@link #awaitsWordOnLoss}.
   */
  default CompletableFuture<Boolean> acceptLoss(byte[] command) {
    return CompletableFuture.failedFuture(
        PermacodeException.unavailable("The catalog is not waiting for a word on lost history."));
  }

  /**
   * Blocks while it reads the catalog's files as a restart would: by name, and from the disk.
   * Returns what was damaged, and sets about repairing it.
   */
  default Optional<String> checkFiles() {
    return Optional.empty();
  }

  /** While this voter cannot serve, a sentence that says whom it waits for and what to do. */
  Optional<String> waitingFor();
}
