package dev.permacode.core.protocol;

import dev.permacode.core.Durations;
import dev.permacode.core.wire.Tag;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The cluster as its leader sees it.
 *
 * @param leader the catalog leader's address, which also coordinates loads; empty if there is none
 * @param ready whether loads can commit in every dictionary
 * @param problems sentences that say what is wrong and what to do
 * @param formatLevel says which records and requests the cluster may use; 0 if there is no leader
 * @param absentVoters those that take no part in the catalog, whether or not a node has the
 *     address, and nodes that have yet to take an empty seat
 */
@Tag(20)
public record ClusterStatus(
    @Tag(1) String cluster,
    @Tag(2) String leader,
    @Tag(3) boolean ready,
    @Tag(4) List<String> problems,
    @Tag(5) List<NodeStatus> nodes,
    @Tag(6) List<DictionaryStatus> dictionaries,
    @Tag(7) List<LoadStatus> loads,
    @Tag(8) LoadHistory history,
    @Tag(9) int formatLevel,
    @Tag(Tag.SKIPPABLE) List<String> absentVoters,
    @Tag(20) WitnessState witness,
    @Tag(700) List<WorkerStatus> workers)
    implements Reply {

  /** How the leader finds the witness. */
  public enum WitnessState {
    /** There is no leader to tell. */
    @Tag(0)
    NONE,
    @Tag(1)
    UP,
    /** It can't be read or written. */
    @Tag(2)
    DOWN,
    /** What is in its place is empty, damaged or another. Only {@code resume} goes on with that. */
    @Tag(3)
    MISSING;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Loads wait for a witness that is in trouble, so that comes first. */
  public ClusterStatus withWitness(WitnessState state, String trouble) {
    return new ClusterStatus(
        cluster,
        leader,
        ready && trouble.isEmpty(),
        trouble.isEmpty()
            ? problems
            : Stream.concat(Stream.of(trouble), problems.stream()).toList(),
        nodes,
        dictionaries,
        loads,
        history,
        formatLevel,
        absentVoters,
        state,
        workers);
  }

  /** For problems that don't hold loads up. */
  public ClusterStatus withProblems(List<String> more) {
    return new ClusterStatus(
        cluster,
        leader,
        ready,
        Stream.concat(problems.stream(), more.stream()).toList(),
        nodes,
        dictionaries,
        loads,
        history,
        formatLevel,
        absentVoters,
        witness,
        workers);
  }

  public ClusterStatus withWorkers(List<WorkerStatus> listed) {
    return new ClusterStatus(
        cluster,
        leader,
        ready,
        problems,
        nodes,
        dictionaries,
        loads,
        history,
        formatLevel,
        absentVoters,
        witness,
        listed);
  }

  public static ClusterStatus withoutLeader(String why) {
    LoadHistory none = new LoadHistory(0, 0, Phases.NONE, List.of());
    return new ClusterStatus(
        "",
        "",
        false,
        List.of(why),
        List.of(),
        List.of(),
        List.of(),
        none,
        0,
        List.of(),
        WitnessState.NONE,
        List.of());
  }

  /** The highest format level that any running node knows. */
  public int newestFormatLevel() {
    return nodes.stream().mapToInt(NodeStatus::newestFormatLevel).reduce(formatLevel, Math::max);
  }

  /**
   * One member.
   *
   * @param replicasBehind how many of its replicas are still catching up
   * @param serving the shards for which it is the first to be asked
   * @param silentSeconds since it last answered this leader
   * @param checkedSecondsAgo since all of its files were last checked; {@link #NEVER} if they have
   *     not been, or it is down
   * @param trouble what it says is wrong with it; empty if nothing is
   * @param newestFormatLevel the highest that its release knows; 0 if it is down
   */
  public record NodeStatus(
      @Tag(1) int id,
      @Tag(2) String address,
      @Tag(3) String rack,
      @Tag(4) boolean up,
      @Tag(5) boolean voter,
      @Tag(6) boolean draining,
      @Tag(7) int replicas,
      @Tag(8) int replicasBehind,
      @Tag(9) int serving,
      @Tag(10) long bytes,
      @Tag(11) long silentSeconds,
      @Tag(12) String trouble,
      @Tag(13) long checkedSecondsAgo,
      @Tag(14) int newestFormatLevel) {
    public static final long NEVER = -1;

    /** When it was last checked whole, in words. */
    public String checked() {
      if (checkedSecondsAgo == NEVER) {
        return up ? "not yet" : "-";
      }
      return Durations.rough(checkedSecondsAgo) + " ago";
    }
  }

  /**
   * Shards are measured in strings. A degraded shard lacks a replica but has a majority.
   *
   * @param recentSizes the size at each of the last versions, the oldest first
   * @param purgeByMillis when the oldest erased values that nodes may still have are to be gone; 0
   *     if they have none
   * @param bytesToPurge the size of the files that have such values, on the nodes that are up
   */
  public record DictionaryStatus(
      @Tag(1) String name,
      @Tag(2) String identity,
      @Tag(3) int shards,
      @Tag(4) int replicas,
      @Tag(5) long version,
      @Tag(6) long size,
      @Tag(7) long smallestShard,
      @Tag(8) long meanShard,
      @Tag(9) long largestShard,
      @Tag(10) int shardsDegraded,
      @Tag(11) int shardsWithoutMajority,
      @Tag(12) int replicasMoving,
      @Tag(13) int replicasMoved,
      @Tag(14) int replicasToMove,
      @Tag(15) long[] recentSizes,
      @Tag(600) long changedMillis,
      @Tag(601) long backedUpMillis,
      @Tag(value = 820, since = 6) long purgeByMillis,
      @Tag(value = 821, since = 6) long bytesToPurge) {}

  /** A worker stays on the list, up or down, until it is drained. */
  public record WorkerStatus(
      @Tag(1) String id,
      @Tag(2) String address,
      @Tag(3) boolean up,
      @Tag(4) List<String> roots,
      @Tag(5) List<String> backupRoots) {}

  /** Where a load is, as its coordinator sees it. Writers fetch their codes after the last. */
  public enum Phase {
    @Tag(0)
    READING,
    @Tag(1)
    STAGING,
    /** For its turn to commit. */
    @Tag(2)
    WAITING,
    @Tag(3)
    COMMITTING;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The time spent in each phase. */
  public record Phases(
      @Tag(1) long readingMillis,
      @Tag(2) long stagingMillis,
      @Tag(3) long waitingMillis,
      @Tag(4) long committingMillis) {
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
      @Tag(1) String dictionary,
      @Tag(2) String loadId,
      @Tag(3) int parts,
      @Tag(4) Phase phase,
      @Tag(5) String waitingFor,
      @Tag(6) Phases phases) {}

  /** An aborted load has version 0. */
  public record EndedLoad(
      @Tag(1) String dictionary,
      @Tag(2) String loadId,
      @Tag(3) int parts,
      @Tag(4) long version,
      @Tag(5) long added,
      @Tag(6) long secondsAgo,
      @Tag(7) Phases phases) {}

  /**
   * The loads that have ended under this leader.
   *
   * @param phases summed over those that committed
   * @param recent the last few, the newest first
   */
  public record LoadHistory(
      @Tag(1) long committed,
      @Tag(2) long aborted,
      @Tag(3) Phases phases,
      @Tag(4) List<EndedLoad> recent) {}
}
