package dev.permacode.consensus;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Every Ratis setting that differs from its default. */
final class RatisSettings {
  static final RaftGroupId GROUP = RaftGroupId.valueOf(CatalogFolder.GROUP);
  private static final String SEAT_PREFIX = "voter";
  private static final int ENTRY_BYTES = RatisConsensus.MAX_COMMAND_BYTES + 1024;

  /** Held here because java.util.logging forgets the level of a logger that nobody holds. */
  private static final List<Logger> QUIETED = new CopyOnWriteArrayList<>();

  private RatisSettings() {}

  static void quietLogs() {
    if (QUIETED.isEmpty()) {
      quiet("org.apache.ratis", Level.WARNING);
      // These two report each pause of the process, which a busy machine has many of.
      quiet("org.apache.ratis.util.JvmPauseMonitor", Level.SEVERE);
      quiet("org.apache.ratis.server.impl.FollowerState", Level.SEVERE);
      // This one objects to two clusters in one process.
      quiet("org.apache.ratis.util.JmxRegister", Level.OFF);
    }
  }

  private static void quiet(String name, Level level) {
    Logger logger = Logger.getLogger(name);
    logger.setLevel(level);
    QUIETED.add(logger);
  }

  static RaftPeerId id(int seat) {
    return RaftPeerId.valueOf(SEAT_PREFIX + seat);
  }

  static int seat(RaftPeerId id) {
    return Integer.parseInt(id.toString().substring(SEAT_PREFIX.length()));
  }

  static RaftGroup group(int seats) {
    return RaftGroup.valueOf(
        GROUP,
        IntStream.range(0, seats)
            .mapToObj(seat -> RaftPeer.newBuilder().setId(id(seat)).build())
            .toList());
  }

  static RaftProperties properties(CatalogFolder folder, Tuning tuning, boolean alone) {
    RaftProperties all = new RaftProperties();
    RaftConfigKeys.Rpc.setType(all, new RatisRpc.Type());
    RaftServerConfigKeys.setStorageDir(all, List.of(folder.raft().toFile()));

    RaftServerConfigKeys.Rpc.setTimeoutMin(all, millis(300));
    RaftServerConfigKeys.Rpc.setTimeoutMax(all, millis(600));
    if (alone) {
      RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(all, millis(1));
      RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(all, millis(2));
    }
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(all, millis(1000));
    // By default a minute's pause of the process shuts the server down.
    RaftServerConfigKeys.setCloseThreshold(all, TimeDuration.valueOf(365, TimeUnit.DAYS));
    RaftServerConfigKeys.RetryCache.setExpiryTime(all, millis(10_000));

    // When composing, a follower acknowledges overlapping appends that it never wrote.
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(all, false);
    // A marker after each commit costs a second write. A voter alone pays it, so that the last
    // record, whose damage looks like a torn write, is not a confirmed command.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(all, alone);
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(all, SizeInBytes.valueOf(ENTRY_BYTES));
    RaftServerConfigKeys.Log.setWriteBufferSize(all, SizeInBytes.valueOf(ENTRY_BYTES + 8));
    RaftServerConfigKeys.Log.setSegmentSizeMax(all, SizeInBytes.valueOf(tuning.segmentBytes()));
    RaftServerConfigKeys.Log.setPreallocatedSize(
        all, SizeInBytes.valueOf(tuning.segmentBytes() / 8));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(all, 2);

    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(all, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(all, tuning.snapshotEveryEntries());
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(all, false);
    RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(
        all, SizeInBytes.valueOf(tuning.chunkBytes()));
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(all, true);
    RaftServerConfigKeys.Log.setPurgeGap(all, 1);
    // So that a follower a little behind is not sent a whole snapshot.
    RaftServerConfigKeys.Log.setPurgePreservationLogNum(all, tuning.snapshotEveryEntries() / 16);
    return all;
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
