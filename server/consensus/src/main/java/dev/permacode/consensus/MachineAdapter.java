package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Runs the catalog's state machine for Ratis, and adds the directory syncs that Ratis omits. */
final class MachineAdapter extends BaseStateMachine {
  private final StateMachine machine;
  private final CatalogFolder folder;
  private final Snapshots snapshots;
  private final NavigableMap<Long, CompletableFuture<Boolean>> awaited = new TreeMap<>();
  private volatile long bytesSinceSnapshot;
  private volatile @Nullable Throwable applyFailure;
  private volatile @Nullable Throwable diskFailure;
  private volatile LifeCycle.State state = LifeCycle.State.RUNNING;

  /** Used only by Ratis's log writer. */
  private List<Path> syncedNames = List.of();

  MachineAdapter(StateMachine machine, CatalogFolder folder) {
    this.machine = machine;
    this.folder = folder;
    this.snapshots = new Snapshots(folder.snapshots());
  }

  /** What the state machine threw. Nothing is applied after that. */
  @Nullable Throwable applyFailure() {
    return applyFailure;
  }

  @Nullable Throwable diskFailure() {
    return diskFailure;
  }

  long bytesSinceSnapshot() {
    return bytesSinceSnapshot;
  }

  CompletableFuture<Boolean> whenApplied(long index) {
    synchronized (awaited) {
      return getLastAppliedTermIndex().getIndex() >= index
          ? CompletableFuture.completedFuture(true)
          : awaited.computeIfAbsent(index, _ -> new CompletableFuture<>());
    }
  }

  private void applied(TermIndex entry) {
    synchronized (awaited) {
      setLastAppliedTermIndex(entry);
      while (!awaited.isEmpty() && awaited.firstKey() <= entry.getIndex()) {
        awaited.pollFirstEntry().getValue().complete(true);
      }
    }
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage)
      throws IOException {
    super.initialize(server, group, storage);
    reinitialize();
  }

  /** Ratis has received a snapshot, and will now put it in place and drop the log. */
  @Override
  public synchronized void pause() {
    state = LifeCycle.State.PAUSED;
    try {
      for (Path transfer : CatalogFolder.list(folder.incomingSnapshots())) {
        for (Path file : CatalogFolder.list(transfer)) {
          CatalogFolder.sync(file);
        }
        CatalogFolder.sync(transfer);
      }
    } catch (IOException failure) {
      diskFailure = failure;
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public synchronized void reinitialize() throws IOException {
    SingleFileSnapshotInfo snapshot = snapshots.load();
    if (snapshot != null) {
      try (InputStream in = CheckedFile.open(snapshot.getFile().getPath())) {
        machine.restore(in);
      }
      applied(snapshot.getTermIndex());
    }
    bytesSinceSnapshot = 0;
    state = LifeCycle.State.RUNNING;
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return state;
  }

  @Override
  public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    if (applyFailure == null) {
      LogEntryProto entry = transaction.getLogEntry();
      try {
        byte[] result = machine.apply(entry.getStateMachineLogEntry().getLogData().toByteArray());
        bytesSinceSnapshot += entry.getSerializedSize();
        applied(TermIndex.valueOf(entry));
        return CompletableFuture.completedFuture(Message.valueOf(ByteString.copyFrom(result)));
      } catch (RuntimeException | Error failure) {
        applyFailure = failure;
      }
    }
    return CompletableFuture.failedFuture(
        PermacodeException.unavailable("This voter has stopped."));
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    if (applyFailure == null) {
      applied(TermIndex.valueOf(term, index));
    }
  }

  @Override
  public synchronized long takeSnapshot() {
    TermIndex at = getLastAppliedTermIndex();
    if (applyFailure != null
        || diskFailure != null
        || machine.isDamaged()
        || state != LifeCycle.State.RUNNING) {
      return RaftLog.INVALID_LOG_INDEX;
    }
    try {
      snapshots.write(at, machine);
    } catch (IOException failure) {
      diskFailure = failure;
      return RaftLog.INVALID_LOG_INDEX;
    } catch (PermacodeException failure) {
      if (!machine.isDamaged()) {
        throw failure;
      }
      // Otherwise Ratis would close the log, perhaps while another voter is down.
      return RaftLog.INVALID_LOG_INDEX;
    }
    bytesSinceSnapshot = 0;
    return at.getIndex();
  }

  /** Ratis waits for this before it counts entries as written, so a new segment's name is safe. */
  @Override
  public CompletableFuture<Void> flush(long index) {
    try {
      List<Path> names = CatalogFolder.list(folder.log());
      if (!names.equals(syncedNames)) {
        CatalogFolder.sync(folder.log());
        syncedNames = names;
      }
      return CompletableFuture.allOf();
    } catch (IOException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
    diskFailure = cause;
  }

  @Override
  public Snapshots getStateMachineStorage() {
    return snapshots;
  }
}
