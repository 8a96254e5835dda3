package dev.permacode.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;

/** Passes the lead to another voter, which stands for election at once and not after a timeout. */
final class Abdication {
  /** Ratis takes no commands meanwhile. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** About 3 s. Looks are counted, not time, so that a paused process is not taken for hung. */
  private static final int MAX_LOOKS_BEHIND = 30;

  private final RaftServer.Division division;
  private final RatisRpc rpc;
  private final Peers peers;
  private final Executor callers;
  private long flushedAtLastLook;
  private int looksBehind;

  Abdication(RaftServer.Division division, RatisRpc rpc, Peers peers, Executor callers) {
    this.division = division;
    this.rpc = rpc;
    this.peers = peers;
    this.callers = callers;
  }

  /** Completes, within two seconds, with whether the first follower to answer took over. */
  CompletableFuture<Boolean> start() {
    if (!division.getInfo().isLeader() || peers.roster().size() == 1) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Integer> successor = new CompletableFuture<>();
    for (int seat : peers.roster().seatsBut(RatisSettings.seat(division.getId()))) {
      var _ =
          rpc.pulse(seat, division.getInfo().getCurrentTerm())
              .thenApply(follows -> follows && successor.complete(seat));
    }
    return successor
        .thenComposeAsync(this::transfer, callers)
        .orTimeout(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .handle((reply, failure) -> failure == null && reply.isSuccess());
  }

  private CompletableFuture<RaftClientReply> transfer(int seat) {
    try {
      return division
          .getRaftServer()
          .transferLeadershipAsync(
              new TransferLeadershipRequest(
                  ClientId.randomId(),
                  division.getId(),
                  RatisSettings.GROUP,
                  CallId.getAndIncrement(),
                  RatisSettings.id(seat),
                  TIMEOUT.toMillis()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Takes one look, and says whether this leader has long been unable to sync what enough others
   * have synced to carry on without it. If every disk is slow, an election would only add to that.
   */
  boolean ownDiskHangs() {
    long flushed = division.getRaftLog().getFlushIndex();
    long[] followers = division.getInfo().getFollowerMatchIndices();
    boolean behind =
        followers != null
            && flushed == flushedAtLastLook
            && Arrays.stream(followers).filter(index -> index > flushed).count()
                >= peers.roster().majority();
    flushedAtLastLook = flushed;
    looksBehind = behind ? looksBehind + 1 : 0;
    return behind && looksBehind % MAX_LOOKS_BEHIND == 0;
  }
}
