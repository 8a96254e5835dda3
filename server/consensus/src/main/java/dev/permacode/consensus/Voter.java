package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** One opening of the log in one seat: a Ratis server behind a rejoin gate of its own. */
final class Voter implements AutoCloseable {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_SILENT_LOOKS = 50;

  private final long boot = RANDOM.nextLong();
  private final ClientId client = ClientId.randomId();
  private final RejoinGate gate = new RejoinGate();
  private final Unfinished unfinished = new Unfinished();
  private final int seat;
  private final Peers peers;
  private final Tuning tuning;
  private final Threads threads;
  private final MachineAdapter adapter;
  private final RatisRpc rpc;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final CacheEvictor evictor;
  private final Inbox inbox;
  private final Barriers barriers;
  final Abdication abdication;
  private final boolean beganEmpty;
  private final boolean setAside;
  private volatile String obstacle = "This catalog voter is asking the others how far they are.";
  private volatile boolean closed;
  private long votesAskedAtLastLook;
  private int silentLooks;
  private CompletableFuture<?> snapshotting = CompletableFuture.allOf();

  Voter(
      int seat,
      CatalogFolder folder,
      Peers peers,
      StateMachine machine,
      Tuning tuning,
      Threads threads)
      throws IOException {
    this.seat = seat;
    this.peers = peers;
    this.tuning = tuning;
    this.threads = threads;
    RatisSettings.quietLogs();
    LogCheck.repair(folder, peers.roster());
    setAside = folder.hasSetAside();
    boolean alone = peers.roster().size() == 1;
    if (alone) {
      peers.update(roster -> roster.cluster() == 0 ? roster.inCluster(newCluster()) : roster);
    }
    adapter = new MachineAdapter(machine, folder);
    rpc = new RatisRpc(seat, peers, gate);
    server =
        RaftServer.newBuilder()
            .setServerId(RatisSettings.id(seat))
            .setGroup(RatisSettings.group(peers.roster().size()))
            .setProperties(RatisSettings.properties(folder, tuning, alone))
            .setParameters(rpc.asParameters())
            .setStateMachine(adapter)
            .setOption(RaftStorage.StartupOption.RECOVER)
            .build();
    try {
      server.start();
      folder.syncTree();
      division = server.getDivision(RatisSettings.GROUP);
      evictor = new CacheEvictor(division.getRaftLog());
    } catch (IOException | RuntimeException failure) {
      server.close();
      throw failure;
    }
    inbox = new Inbox(division, gate, folder);
    abdication = new Abdication(division, rpc, peers, threads.callers());
    beganEmpty = lastEntry().equals(LogPosition.NONE);
    barriers = new Barriers(this::confirmLead, threads.callers());
  }

  private static long newCluster() {
    return RANDOM.nextLong() | 1;
  }

  int seat() {
    return seat;
  }

  @Nullable Throwable applyFailure() {
    return adapter.applyFailure();
  }

  /** Why the log must be opened afresh, if it must. */
  Optional<String> fault() {
    Throwable failure = adapter.diskFailure() != null ? adapter.diskFailure() : inbox.failure();
    if (failure != null) {
      return Optional.of(Failures.reason(failure));
    }
    if (electionHasDied()) {
      return Optional.of("its election stopped, as it does when the disk is full");
    }
    return division.getInfo().isAlive() && division.getRaftLog().isOpened()
        ? Optional.empty()
        : Optional.of("the log closed itself");
  }

  /**
   * If Ratis can't write its new term, the election's thread ends and the voter stays a candidate
   * for ever. Looks are counted, not time, so that a paused process is not taken for that.
   */
  private boolean electionHasDied() {
    long asked = rpc.votesAsked();
    boolean silent = division.getInfo().isCandidate() && asked == votesAskedAtLastLook;
    votesAskedAtLastLook = asked;
    silentLooks = silent && gate.isOpen() ? silentLooks + 1 : 0;
    return silentLooks > MAX_SILENT_LOOKS;
  }

  /** Asks the other voters how far they are, while that matters. Blocks for up to a second. */
  void rejoin() {
    noteProgress();
    if (gate.isPassed() && leader().isPresent()) {
      obstacle = "This catalog voter is catching up.";
      return;
    }
    Survey survey = Survey.take(peers, seat);
    try {
      long cluster = survey.cluster(seat, status(), newCluster());
      peers.update(roster -> roster.inCluster(cluster));
      noteProgress();
      gate.heardFromAll(List.copyOf(survey.answers().values()));
      noteProgress();
      obstacle =
          leader().isPresent()
              ? "This catalog voter is catching up."
              : "The catalog voters " + survey.roster().addresses() + " are electing a leader.";
    } catch (PermacodeException unclear) {
      gate.missedSomeone();
      obstacle =
          gate.isPassed() && !survey.silent().isEmpty()
              ? "The catalog has no leader. It needs "
                  + survey.roster().majority()
                  + " of its "
                  + survey.roster().size()
                  + " voters, and "
                  + String.join(", and ", survey.silent())
                  + ". Start the voters that are down."
              : unclear.getMessage();
    }
  }

  boolean isGateOpen() {
    return gate.isOpen();
  }

  private void noteProgress() {
    if (!gate.isPassed()) {
      gate.reached(division.getInfo().getCurrentTerm(), lastEntry());
    }
  }

  private LogPosition lastEntry() {
    RaftLog log = division.getRaftLog();
    LogPosition logged = RatisRpc.position(log.getLastEntryTermIndex());
    SnapshotInfo snapshot = adapter.getLatestSnapshot();
    LogPosition covered = RatisRpc.position(snapshot == null ? null : snapshot.getTermIndex());
    // For a moment after a snapshot is installed, neither shows how far this voter is.
    LogPosition installed = inbox.installed();
    return Collections.max(List.of(logged, covered, installed));
  }

  private VoterStatus status() {
    return new VoterStatus(
        boot,
        peers.roster().cluster(),
        division.getInfo().getCurrentTerm(),
        lastEntry(),
        stage(),
        setAside);
  }

  private VoterStatus.Stage stage() {
    if (rejoined()) {
      return VoterStatus.Stage.REJOINED;
    }
    return beganEmpty || gate.isOpen() ? VoterStatus.Stage.REFILLING : VoterStatus.Stage.RESTARTED;
  }

  byte[] answer(Envelope request) throws IOException {
    if (request.topic() == Envelope.Topic.STATUS) {
      return status().toBytes();
    }
    byte[] reply = inbox.answer(request);
    noteProgress();
    return reply;
  }

  /** Ratis counts entries, but a few large ones also make a log that is slow to read. */
  void snapshotIfLarge() {
    if (adapter.bytesSinceSnapshot() > tuning.snapshotEveryBytes() && snapshotting.isDone()) {
      snapshotting =
          server.snapshotManagementAsync(
              SnapshotManagementRequest.newCreate(
                  client,
                  division.getId(),
                  RatisSettings.GROUP,
                  CallId.getAndIncrement(),
                  APPLY_TIMEOUT.toMillis(),
                  1));
    }
  }

  boolean rejoined() {
    return isSound() && gate.isCurrent(RatisRpc.position(adapter.getLastAppliedTermIndex()));
  }

  private boolean isSound() {
    return !closed
        && adapter.applyFailure() == null
        && adapter.diskFailure() == null
        && peers.ownSeat() == seat;
  }

  long leadingTerm() {
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    return info.isLeader() && info.isLeaderReady() && info.getCurrentTerm() == term && rejoined()
        ? term
        : 0;
  }

  Optional<Address> leader() {
    return Optional.ofNullable(division.getInfo().getLeaderId())
        .map(id -> peers.roster().address(RatisSettings.seat(id)));
  }

  Optional<String> waitingFor() {
    return rejoined() && leader().isPresent() ? Optional.empty() : Optional.of(obstacle);
  }

  CompletableFuture<byte[]> submit(byte[] command) {
    long term = leadingTerm();
    return unfinished
        .watch(
            CompletableFuture.completedFuture(command)
                .thenComposeAsync(bytes -> append(bytes, term), threads.submits()))
        .handleAsync(
            (reply, failure) -> {
              if (failure != null || !reply.isSuccess()) {
                throw PermacodeException.unavailable(
                    "This node does not lead the catalog, or has too many changes waiting. Try again.");
              }
              return reply.getMessage().getContent().toByteArray();
            },
            threads.callers());
  }

  private CompletableFuture<RaftClientReply> append(byte[] command, long term) {
    // A command that waited out an election was decided on a state that may be old by now.
    if (term == 0 || term != leadingTerm()) {
      throw Failures.notLeading();
    }
    try {
      return server.submitClientRequestAsync(
          RaftClientRequest.newBuilder()
              .setClientId(client)
              .setServerId(division.getId())
              .setGroupId(RatisSettings.GROUP)
              .setCallId(CallId.getAndIncrement())
              .setMessage(Message.valueOf(ByteString.copyFrom(command)))
              .setType(RaftClientRequest.writeRequestType())
              .build());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  CompletableFuture<Boolean> barrier() {
    return barriers.next();
  }

  /**
   * Raft's read index. Ratis's own skips the round of heartbeats when nothing was committed since
   * the last one, so a leader that is cut off would go on answering from its old state.
   */
  private CompletableFuture<Boolean> confirmLead() {
    long term = leadingTerm();
    if (term == 0) {
      return CompletableFuture.failedFuture(Failures.notLeading());
    }
    long committed = division.getRaftLog().getLastCommittedIndex();
    Roster roster = peers.roster();
    AtomicInteger needed = new AtomicInteger(roster.majority() - 1);
    CompletableFuture<Boolean> confirmed =
        needed.get() == 0 ? CompletableFuture.completedFuture(true) : new CompletableFuture<>();
    for (int other : roster.seatsBut(seat)) {
      var _ =
          rpc.pulse(other, term)
              .thenAccept(
                  follows -> {
                    if (follows && needed.decrementAndGet() == 0) {
                      confirmed.complete(true);
                    }
                  });
    }
    return confirmed
        .orTimeout(Peers.QUICK_CALL.toMillis(), TimeUnit.MILLISECONDS)
        .thenCompose(_ -> unfinished.watch(adapter.whenApplied(committed)))
        .orTimeout(APPLY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() throws IOException {
    closed = true;
    inbox.close();
    try {
      server.close();
    } finally {
      evictor.close();
      unfinished.failAll();
    }
  }
}
