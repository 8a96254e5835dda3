package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Hands other voters' Raft messages to Ratis, if the gate lets them by. */
final class Inbox {
  private final RaftServer.Division division;
  private final RaftServer server;
  private final RejoinGate gate;
  private final CatalogFolder folder;
  private final Unfinished writing = new Unfinished();

  private volatile LogPosition installed = LogPosition.NONE;
  private volatile @Nullable Exception failure;
  private long syncedTerm;
  private String transfer = "";
  private int nextChunk;

  Inbox(RaftServer.Division division, RejoinGate gate, CatalogFolder folder) {
    this.division = division;
    this.server = division.getRaftServer();
    this.gate = gate;
    this.folder = folder;
  }

  /**
   * Pulses may come at any time. The rest must come one at a time: given an entry that it is still
   * writing, Ratis acknowledges it at once.
   */
  byte[] answer(Envelope request) throws IOException {
    if (failure != null) {
      throw PermacodeException.unavailable("must open its log again");
    }
    MessageLite reply =
        switch (request.topic()) {
          case VOTE -> vote(RequestVoteRequestProto.parseFrom(request.body()));
          case APPEND -> append(AppendEntriesRequestProto.parseFrom(request.body()));
          case PULSE -> pulse(AppendEntriesRequestProto.parseFrom(request.body()));
          case SNAPSHOT -> install(InstallSnapshotRequestProto.parseFrom(request.body()));
          case STAND -> stand(StartLeaderElectionRequestProto.parseFrom(request.body()));
          case STATUS, ANSWER, REFUSAL -> throw new IOException("not a Raft request");
        };
    return reply.toByteArray();
  }

  /** Why Ratis may hold something that the disk does not. Nothing is answered after that. */
  @Nullable Exception failure() {
    return failure;
  }

  private void requireWritten(long term, long index) throws IOException {
    try {
      if (term > syncedTerm && LogCheck.storedTerm(folder) < term) {
        throw new IOException("term " + term + " was not written");
      } else if (index > division.getRaftLog().getFlushIndex()) {
        throw new IOException("entry " + index + " was not written");
      }
    } catch (IOException unwritten) {
      failure = unwritten;
      throw unwritten;
    }
  }

  /** The end of the last snapshot received. */
  LogPosition installed() {
    return installed;
  }

  private RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
    requireGate(RatisRpc.admits(gate, request));
    // Until it has loaded that snapshot, Ratis would vote as though its log were shorter.
    requireNoSnapshotLoading();
    // No directory sync, which would halve how slow a disk an election can bear. A vote that a
    // power
    // loss undoes is an old disk's, and the gate covers that.
    return server.requestVote(request);
  }

  private MessageLite stand(StartLeaderElectionRequestProto request) throws IOException {
    requireGate(gate.isPassed());
    requireNoSnapshotLoading();
    return server.startLeaderElection(request);
  }

  private AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    // A new term must be durable before its entries are, or the log would look damaged.
    if (request.getLeaderTerm() > syncedTerm) {
      pulse(request);
      requireWritten(request.getLeaderTerm(), RaftLog.INVALID_LOG_INDEX);
      CatalogFolder.sync(folder.log());
      syncedTerm = request.getLeaderTerm();
    }
    AppendEntriesReplyProto reply = deliver(request);
    if (reply.getResult() == AppendResult.SUCCESS) {
      requireWritten(syncedTerm, reply.getMatchIndex());
    }
    return reply;
  }

  private AppendEntriesReplyProto pulse(AppendEntriesRequestProto request) throws IOException {
    return deliver(
        request.toBuilder()
            .clearEntries()
            .clearPreviousLog()
            .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
            .build());
  }

  private AppendEntriesReplyProto deliver(AppendEntriesRequestProto request) throws IOException {
    if (!request.hasServerRequest()) {
      throw new IOException("an append names no sender");
    }
    requireGate(gate.admitsLeader(request.getLeaderTerm()));
    if (request.getLeaderTerm() < division.getInfo().getCurrentTerm()) {
      // Ratis would say the same, with a warning for each of a deposed leader's heartbeats.
      return AppendEntriesReplyProto.newBuilder()
          .setResult(AppendResult.NOT_LEADER)
          .setTerm(division.getInfo().getCurrentTerm())
          .build();
    }
    return writing.watch(server.appendEntriesAsync(request)).join();
  }

  private InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
      throws IOException {
    requireGate(gate.admitsLeader(request.getLeaderTerm()));
    SnapshotChunkProto chunk = request.getSnapshotChunk();
    requireNoSnapshotLoading();
    if (chunk.getRequestIndex() == 0 && !chunk.getRequestId().equals(transfer)) {
      FileUtils.deleteFully(folder.incomingSnapshots());
      transfer = UUID.fromString(chunk.getRequestId()).toString();
      nextChunk = 0;
    }
    // A chunk out of order would leave Ratis's election timer switched off.
    if (!chunk.getRequestId().equals(transfer) || chunk.getRequestIndex() != nextChunk) {
      throw PermacodeException.unavailable("expected another part of the snapshot");
    }
    nextChunk++;
    if (chunk.getDone()) {
      dropConflictingTail(TermIndex.valueOf(chunk.getTermIndex()));
    }
    InstallSnapshotReplyProto reply = server.installSnapshot(request);
    if (chunk.getDone() && reply.getServerReply().getSuccess()) {
      installed = RatisRpc.position(TermIndex.valueOf(chunk.getTermIndex()));
      folder.syncTree();
    }
    return reply;
  }

  /** Ratis keeps a segment that runs past the snapshot, even if its entries were overruled. */
  private void dropConflictingTail(TermIndex committed) {
    RaftLog log = division.getRaftLog();
    TermIndex held = log.getTermIndex(committed.getIndex());
    if (held != null && !held.equals(committed)) {
      long _ = writing.watch(log.truncate(committed.getIndex())).join();
    }
  }

  private void requireNoSnapshotLoading() {
    if (division.getStateMachine().getLifeCycleState() == LifeCycle.State.PAUSED) {
      throw PermacodeException.unavailable("is still loading a snapshot");
    }
  }

  private static void requireGate(boolean admitted) {
    if (!admitted) {
      throw PermacodeException.unavailable("is rejoining");
    }
  }

  void close() {
    writing.failAll();
  }
}
