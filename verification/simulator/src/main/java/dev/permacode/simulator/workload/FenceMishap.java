package dev.permacode.simulator.workload;

import dev.permacode.records.StoredPosition;
import dev.permacode.simulator.cluster.Cluster;
import dev.permacode.simulator.cluster.Host;
import dev.permacode.simulator.cluster.SimWitness.Health;
import dev.permacode.simulator.world.Chance;
import dev.permacode.simulator.world.Drive;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A command runs on a bare majority of the voters, and perhaps without the witness. Then the leader
 * falls silent, and another of that majority restarts beside those that have missed the command.
 */
final class FenceMishap {
  /** What the voter restarts on. */
  enum Setback {
    NONE,
    OLD_LOG,
    OLD_DISK,
    /** Only that its files are copies shows this, so the rest must wait for the leader. */
    OLD_DISK_AND_OLD_RECORD,
    /** Both are from before an earlier command. Only the voters that heard of that can tell. */
    OLDER_SNAPSHOT_AND_RECORD
  }

  final Setback setback;

  private final Cluster cluster;
  private final Chance chance;
  private final Host leader;
  private final Host forgetful;
  private final Drive.Image oldDisk;
  private final Map<String, byte[]> oldRecords;

  /** Comes before the command. The catalog must have three voters or more, on the first hosts. */
  FenceMishap(Cluster cluster, Host leader, Runnable earlierCommand) {
    this.cluster = cluster;
    this.chance = cluster.chance;
    this.leader = leader;
    // With fewer replicas an old disk would lose the last copy of some strings.
    Setback chosen =
        cluster.settings.replicas() < 3
            ? chance.pick(List.of(Setback.NONE, Setback.OLD_LOG))
            : chance.pick(List.of(Setback.values()));
    List<Host> followers =
        cluster.hosts().stream().filter(it -> it.isVoter() && !it.equals(leader)).toList();
    this.forgetful = chance.pick(followers);
    this.oldDisk = forgetful.drive().imageAfterPowerLoss();
    this.oldRecords = new TreeMap<>(cluster.witness.files());
    oldRecords.keySet().removeIf(name -> !name.endsWith("-record"));
    if (chosen == Setback.OLDER_SNAPSHOT_AND_RECORD && !movesTheRecordOn(earlierCommand)) {
      chosen = Setback.OLD_DISK;
    }
    this.setback = chosen;
    cluster.world.log(
        "FAULT", () -> "%s will restart with %s".formatted(forgetful.name(), setback));
    followers.stream()
        .filter(it -> !it.equals(forgetful))
        .limit(cluster.voters() / 2)
        .forEach(Host::losePower);
  }

  private boolean movesTheRecordOn(Runnable command) {
    List<StoredPosition> before = cluster.witness.positions();
    command.run();
    cluster.world.runFor(Duration.ofSeconds(2));
    return !cluster.witness.positions().equals(before);
  }

  /** Comes during the command, or after it. */
  void failTheWitnessOrNot() {
    if (chance.oneIn(2)) {
      cluster.witness.setHealth(Health.FAILING);
    }
  }

  void silenceTheLeader() {
    leader.losePower();
    forgetful.stopWith(
        switch (setback) {
          case NONE -> forgetful.drive().imageAfterPowerLoss();
          case OLD_LOG -> withOldLog(forgetful.drive().imageAfterPowerLoss());
          case OLD_DISK, OLDER_SNAPSHOT_AND_RECORD -> oldDisk;
          case OLD_DISK_AND_OLD_RECORD -> oldDisk.copied();
        });
    if (setback == Setback.OLD_DISK_AND_OLD_RECORD
        || setback == Setback.OLDER_SNAPSHOT_AND_RECORD) {
      cluster.witness.files().putAll(oldRecords);
    }
    cluster.witness.setHealth(Health.SOUND);
    cluster.hosts().stream().filter(it -> !it.equals(leader)).forEach(Host::startIfDown);
  }

  private Drive.Image withOldLog(Drive.Image now) {
    SortedMap<String, byte[]> files = new TreeMap<>(now.files());
    Map<String, Long> births = new TreeMap<>(now.births());
    files.keySet().removeIf(name -> name.startsWith(Host.CATALOG));
    oldDisk
        .files()
        .forEach(
            (name, bytes) -> {
              if (name.startsWith(Host.CATALOG)) {
                files.put(name, bytes);
                births.compute(name, (_, _) -> oldDisk.births().get(name));
              }
            });
    return new Drive.Image(files, births);
  }

  void end() {
    leader.startIfDown();
    cluster.world.runFor(Duration.ofSeconds(10));
  }
}
