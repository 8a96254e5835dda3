package org.apache.ratis.server.raftlog.segmented;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.DataBlockingQueue;

/** Holds up the thread that writes a voter's log. Only this package can reach its queue. */
public final class HangingDisks implements AutoCloseable {
  private final Map<String, DataBlockingQueue<SegmentedRaftLog.Task>> queues =
      new ConcurrentHashMap<>();
  private final CompletableFuture<Boolean> mended = new CompletableFuture<>();

  /** Covers the voters that start from now on. */
  @SuppressWarnings("unchecked") // The hook's arguments are untyped.
  public HangingDisks() {
    CodeInjectionForTesting.put(
        SegmentedRaftLogWorker.RUN_WORKER,
        (voter, _, args) -> {
          queues.put(voter.toString(), (DataBlockingQueue<SegmentedRaftLog.Task>) args[0]);
          return true;
        });
  }

  public void hang(String voter) {
    queues
        .get(voter)
        .offer(
            new SegmentedRaftLog.Task() {
              @Override
              void execute() {
                mended.join();
              }

              @Override
              long getEndIndex() {
                return 0;
              }
            });
  }

  @Override
  public void close() {
    mended.complete(true);
    CodeInjectionForTesting.remove(SegmentedRaftLogWorker.RUN_WORKER);
  }
}
