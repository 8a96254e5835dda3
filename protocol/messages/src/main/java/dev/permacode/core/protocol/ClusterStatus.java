package dev.permacode.core.protocol;

import java.util.List;
import java.util.Locale;

/**
 * The cluster as its leader sees it.
 *
 * @param leader the catalog leader's address, which also coordinates loads; empty if there is none
 * @param ready whether loads can commit in every dictionary
 * @param problems sentences that say what is wrong and what to do
 */
public record ClusterStatus(
    String cluster,
    String leader,
    boolean ready,
    List<String> problems,
    List<NodeStatus> nodes,
    List<DictionaryStatus> dictionaries,
    List<LoadStatus> loads,
    LoadHistory history)
    implements Reply {

  public static ClusterStatus withoutLeader(String why) {
    LoadHistory none = new LoadHistory(0, 0, Phases.NONE, List.of());
    return new ClusterStatus("", "", false, List.of(why), List.of(), List.of(), List.of(), none);
  }

  /**
   * One member.
   *
   * @param replicasBehind how many of its replicas are still catching up
   * @param serving the shards for which it is the first to be asked
   * @param silentSeconds since it last answered this leader
   * @param trouble what it says is wrong with it; empty if nothing is
   */
  public record NodeStatus(
      int id,
      String address,
      String rack,
      boolean up,
      boolean voter,
      boolean draining,
      int replicas,
      int replicasBehind,
      int serving,
      long bytes,
      long silentSeconds,
      String trouble) {}

  /**
   * Shards are measured in strings. A degraded shard lacks a replica but has a majority.
   *
   * @param recentSizes the size at each of the last versions, the oldest first
   */
  public record DictionaryStatus(
      String name,
      String identity,
      int shards,
      int replicas,
      long version,
      long size,
      long smallestShard,
      long meanShard,
      long largestShard,
      int shardsDegraded,
      int shardsWithoutMajority,
      int replicasMoving,
      int replicasMoved,
      int replicasToMove,
      long[] recentSizes) {}

  /** Where a load is, as its coordinator sees it. Writers fetch their codes after the last. */
  public enum Phase {
    READING,
    STAGING,
    /** For its turn to commit. */
    WAITING,
    COMMITTING;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The time spent in each phase. */
  public record Phases(
      long readingMillis, long stagingMillis, long waitingMillis, long committingMillis) {
    public static final Phases NONE = new Phases(0, 0, 0, 0);

    public long millis(Phase phase) {
      return switch (phase) {
        case READING -> readingMillis;
        case STAGING -> stagingMillis;
        case WAITING -> waitingMillis;
        case COMMITTING -> committingMillis;
      };
    }

    public long totalMillis() {
      return readingMillis + stagingMillis + waitingMillis + committingMillis;
    }

    public Phases plus(Phases other) {
      return new Phases(
          readingMillis + other.readingMillis,
          stagingMillis + other.stagingMillis,
          waitingMillis + other.waitingMillis,
          committingMillis + other.committingMillis);
    }
  }

  public record LoadStatus(
      String dictionary, String loadId, int parts, Phase phase, String waitingFor, Phases phases) {}

  /** An aborted load has version 0. */
  public record EndedLoad(
      String dictionary,
      String loadId,
      int parts,
      long version,
      long added,
      long secondsAgo,
      Phases phases) {}

  /**
   * The loads that have ended under this leader.
   *
   * @param phases summed over those that committed
   * @param recent the last few, the newest first
   */
  public record LoadHistory(long committed, long aborted, Phases phases, List<EndedLoad> recent) {}
}
