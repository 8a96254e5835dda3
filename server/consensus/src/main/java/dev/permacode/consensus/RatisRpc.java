package dev.permacode.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.jspecify.annotations.Nullable;

/** Ratis's way out to the other voters: over the node's own transport, and through the gate. */
final class RatisRpc implements ServerFactory, RaftServerRpc {
  /** For calls that wait for the other voter's disk. */
  private static final Duration SLOW_CALL = Duration.ofSeconds(5);

  private final int seat;
  private final Peers peers;
  private final RejoinGate gate;
  private final AtomicLong votesAsked = new AtomicLong();

  /** Ratis makes one of these from its name. */
  static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(name(), RatisRpc.class);
    }
  }

  RatisRpc(int seat, Peers peers, RejoinGate gate) {
    this.seat = seat;
    this.peers = peers;
    this.gate = gate;
  }

  Parameters asParameters() {
    Parameters parameters = new Parameters();
    parameters.put(new Type().name(), this, RatisRpc.class);
    return parameters;
  }

  static LogPosition position(@Nullable TermIndex entry) {
    return entry == null ? LogPosition.NONE : new LogPosition(entry.getTerm(), entry.getIndex());
  }

  static boolean admits(RejoinGate gate, RequestVoteRequestProto vote) {
    LogPosition last = position(TermIndex.valueOf(vote.getCandidateLastEntry()));
    return gate.admitsCandidate(vote.getCandidateTerm(), last, vote.getPreVote());
  }

  /** An append with no entries, which commits nothing. */
  AppendEntriesRequestProto.Builder newAppend(int to, long term) {
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(
            RaftRpcRequestProto.newBuilder()
                .setRequestorId(RatisSettings.id(seat).toByteString())
                .setReplyId(RatisSettings.id(to).toByteString())
                .setRaftGroupId(
                    RaftGroupIdProto.newBuilder().setId(RatisSettings.GROUP.toByteString())))
        .setLeaderTerm(term)
        .setLeaderCommit(RaftLog.INVALID_LOG_INDEX);
  }

  /**
   * Completes with whether the voter, at some time after this call, followed this term's leader.
   */
  CompletableFuture<Boolean> pulse(int to, long term) {
    return call(
            Envelope.Topic.PULSE,
            to,
            newAppend(to, term).build(),
            AppendEntriesReplyProto.parser(),
            Peers.QUICK_CALL)
        .thenApply(reply -> reply.getResult() == AppendResult.SUCCESS);
  }

  CompletableFuture<AppendEntriesReplyProto> append(int to, AppendEntriesRequestProto request) {
    return call(Envelope.Topic.APPEND, to, request, AppendEntriesReplyProto.parser(), SLOW_CALL);
  }

  CompletableFuture<InstallSnapshotReplyProto> sendChunk(
      int to, InstallSnapshotRequestProto chunk) {
    // The last chunk's reply waits until the whole snapshot is synced.
    Duration timeout = chunk.getSnapshotChunk().getDone() ? Duration.ofMinutes(1) : SLOW_CALL;
    return call(Envelope.Topic.SNAPSHOT, to, chunk, InstallSnapshotReplyProto.parser(), timeout);
  }

  long votesAsked() {
    return votesAsked.get();
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    votesAsked.incrementAndGet();
    if (!admits(gate, request)) {
      throw new IOException("The rejoin gate holds this candidate back");
    }

    int to = RatisSettings.seat(RaftPeerId.valueOf(request.getServerRequest().getReplyId()));
    try {
      // Shown an empty log, Ratis would not count the vote, and two wiped voters of three would
      // stall the survivor for ever. The gate has already made that vote safe.
      return call(Envelope.Topic.VOTE, to, request, RequestVoteReplyProto.parser(), SLOW_CALL)
          .get()
          .toBuilder()
          .clearLastEntry()
          .build();
    } catch (ExecutionException failure) {
      throw new IOException(failure);
    } catch (InterruptedException electionOver) {
      Thread.currentThread().interrupt();
      throw new IOException(electionOver);
    }
  }

  private <T> CompletableFuture<T> call(
      Envelope.Topic topic, int to, MessageLite request, Parser<T> replies, Duration timeout) {
    return peers
        .call(topic, seat, to, request.toByteArray(), timeout)
        .thenApply(
            body -> {
              try {
                return replies.parseFrom(body);
              } catch (InvalidProtocolBufferException malformed) {
                throw new UncheckedIOException(malformed);
              }
            });
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
    return new Replicator(server, leader, follower, this);
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    throw new UnsupportedOperationException("Replicator sends the appends");
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    throw new UnsupportedOperationException("Replicator sends the snapshots");
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(
      StartLeaderElectionRequestProto request) {
    int to = RatisSettings.seat(RaftPeerId.valueOf(request.getServerRequest().getReplyId()));
    return call(
            Envelope.Topic.STAND,
            to,
            request,
            StartLeaderElectionReplyProto.parser(),
            Peers.QUICK_CALL)
        .exceptionally(_ -> StartLeaderElectionReplyProto.getDefaultInstance())
        .join();
  }

  /** Nothing listens here. Ratis only prints it. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  @Override
  public void addRaftPeers(Collection<RaftPeer> added) {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

  @Override
  public void start() {}

  @Override
  public void close() {}
}
