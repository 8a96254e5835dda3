package dev.permacode.core.protocol;

import java.util.Arrays;

/** Where a load stands. */
public sealed interface LoadState extends Reply {
  /**
   * The attempt is open.
   *
   * @param head the version that new runs check their strings against
   * @param steps changes whenever the load, or one that it waits for, gets further
   */
  record Open(
      long attempt, Head head, Strikes strikes, long revision, long steps, String waitingFor)
      implements LoadState {}

  /** The load is committed, with the strings of these runs of this attempt. */
  record Committed(Version version, long attempt, long[] runs) implements LoadState {
    public boolean includes(long run) {
      return Arrays.stream(runs).anyMatch(id -> id == run);
    }
  }

  /** The attempt will not commit, and the load has not. */
  record Stopped() implements LoadState {}
}
