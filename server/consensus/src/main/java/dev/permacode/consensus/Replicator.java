package dev.permacode.consensus;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * The leader's thread for one follower. Unlike Ratis's own, it believes a follower that says it has
 * less than it once acknowledged, keeps its lead while the follower's disk is slow, and logs
 * nothing while the follower is down.
 */
final class Replicator extends LogAppenderBase {
  private static final long HEARTBEAT_MILLIS = 50;
  private static final int BATCH_BYTES = 1 << 20;

  private final RatisRpc rpc;
  private final int to;
  private final long term;
  private final Semaphore news = new Semaphore(0);
  private boolean searching = true;
  private long commitSent = RaftLog.INVALID_LOG_INDEX;

  Replicator(RaftServer.Division server, LeaderState leader, FollowerInfo follower, RatisRpc rpc) {
    super(server, leader, follower);
    this.rpc = rpc;
    this.to = RatisSettings.seat(follower.getId());
    this.term = server.getInfo().getCurrentTerm();
  }

  @Override
  public void run() throws InterruptedException {
    while (stillLeads()) {
      try {
        sendNext();
        awaitNews();
      } catch (ExecutionException unreachable) {
        searching = true;
        Thread.sleep(HEARTBEAT_MILLIS);
      } catch (IOException | RuntimeException failure) {
        // Stepping down interrupts reads. Otherwise this voter cannot read its own files.
        if (stillLeads()) {
          getServer().getStateMachine().event().notifyLogFailed(failure, null);
          Thread.sleep(HEARTBEAT_MILLIS);
        }
      }
    }
  }

  private boolean stillLeads() {
    return isRunning() && getServer().getInfo().getCurrentTerm() == term;
  }

  private void awaitNews() throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(HEARTBEAT_MILLIS);
    while (!searching
        && !hasAppendEntries()
        && commitSent == getRaftLog().getLastCommittedIndex()
        && news.tryAcquire(deadline - System.nanoTime(), TimeUnit.NANOSECONDS)) {
      news.drainPermits();
    }
  }

  private void sendNext() throws IOException, ExecutionException, InterruptedException {
    long next = getFollower().getNextIndex();
    TermIndex previous = getPrevious(next);
    List<LogEntryProto> entries = entriesFrom(next);
    if ((previous == null && next > 0) || entries == null) {
      sendSnapshot();
      return;
    }
    long matched = next - 1 + entries.size();
    long commit = getRaftLog().getLastCommittedIndex();
    var request =
        rpc.newAppend(to, term).addAllEntries(entries).setLeaderCommit(Math.min(commit, matched));
    if (previous != null) {
      request.setPreviousLog(previous.toProto());
    }
    // Only a log that was read wholly within the term is this leader's.
    if (!stillLeads()) {
      return;
    }
    AppendEntriesReplyProto reply = await(rpc.append(to, request.build()));
    searching = reply.getResult() != AppendResult.SUCCESS;
    switch (reply.getResult()) {
      case SUCCESS -> {
        commitSent = commit;
        getFollower().setNextIndex(matched + 1);
        if (getFollower().updateMatchIndex(matched)) {
          getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
      }
      case INCONSISTENCY -> getFollower().setNextIndex(reply.getNextIndex());
      default -> yieldTo(reply.getTerm());
    }
  }

  /** A batch, or one entry while it is unknown where the logs agree; null if it was purged. */
  private @Nullable List<LogEntryProto> entriesFrom(long first) throws RaftLogIOException {
    List<LogEntryProto> entries = new ArrayList<>();
    long end = Math.min(getRaftLog().getNextIndex(), searching ? first + 1 : Long.MAX_VALUE);
    for (long index = first, bytes = 0; index < end && bytes < BATCH_BYTES; index++) {
      LogEntryProto entry = getRaftLog().get(index);
      if (entry == null) {
        return null;
      }
      entries.add(entry);
      bytes += entry.getSerializedSize();
    }
    return entries;
  }

  private void sendSnapshot() throws IOException, ExecutionException, InterruptedException {
    // The snapshot is not read again and again for a voter that is down.
    boolean _ = await(rpc.pulse(to, term));
    SnapshotInfo snapshot = getServer().getStateMachine().getLatestSnapshot();
    try {
      Snapshots.check(snapshot);
      for (var chunk : newInstallSnapshotRequests(UUID.randomUUID().toString(), snapshot)) {
        // Ratis stamps each chunk with the term of the moment, which this voter may not lead.
        if (!stillLeads()) {
          return;
        }
        InstallSnapshotReplyProto reply = await(rpc.sendChunk(to, chunk));
        if (!reply.getServerReply().getSuccess()) {
          yieldTo(reply.getTerm());
          return;
        }
        if (reply.getResult() == InstallSnapshotResult.ALREADY_INSTALLED) {
          break;
        }
      }
      getFollower().setSnapshotIndex(snapshot.getIndex());
    } catch (IOException | IllegalStateException unreadable) {
      // No failure if a newer snapshot has just taken its place.
      if (snapshot.getIndex() == getServer().getStateMachine().getLatestSnapshot().getIndex()) {
        throw unreadable;
      }
    }
  }

  private void yieldTo(long followerTerm) throws InterruptedException {
    onFollowerTerm(followerTerm);
    Thread.sleep(HEARTBEAT_MILLIS);
  }

  /** Waits for a reply. Pulses meanwhile tell a slow disk from a lost voter, on both sides. */
  private <T> T await(CompletableFuture<T> reply) throws ExecutionException, InterruptedException {
    while (true) {
      try {
        T value = reply.get(HEARTBEAT_MILLIS, TimeUnit.MILLISECONDS);
        getFollower().updateLastRpcResponseTime();
        return value;
      } catch (TimeoutException slow) {
        var _ =
            rpc.pulse(to, term)
                .whenComplete(
                    (follows, failure) -> {
                      if (failure != null) {
                        reply.completeExceptionally(failure);
                      } else if (follows) {
                        getFollower().updateLastRpcResponseTime();
                      }
                    });
      }
    }
  }

  @Override
  public void notifyLogAppender() {
    if (news.availablePermits() == 0) {
      news.release();
    }
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }
}
