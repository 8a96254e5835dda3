package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Deadline;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Scheduler;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps the state machine up with the committed entries, and takes its snapshots. */
final class Applier {
  private static final System.Logger LOG = System.getLogger(Applier.class.getName());
  private static final Duration LOOK_FOR_DAMAGE_EVERY = Duration.ofMillis(500);
  private static final Duration RETRY_AFTER = Duration.ofSeconds(1);
  private static final long WORTH_A_SNAPSHOT_BYTES = 2 << 20;
  private static final byte[] NO_RESULT = {};

  private final Voter voter;
  private final Log log;
  private final StateMachine machine;
  private byte @Nullable [] emptyState;
  private long bytesSinceSnapshot;
  private boolean purgeWanted;
  private Deadline snapshotPause;

  /** The last snapshot that it took, until the archive has been rid of all other files. */
  private @Nullable Taken taken;

  private record Taken(Snapshot snapshot, List<Long> sealedFiles) {}

  // Guarded by the voter.
  private long boot;
  private Position applied = Position.NONE;
  private Roster roster = Roster.NONE;
  private boolean broken;
  private boolean snapshotWanted;

  Applier(Voter voter, StateMachine machine) {
    this.voter = voter;
    this.log = voter.log;
    this.machine = machine;
    machine.attach(voter.archive);
    this.boot = voter.boot();
    this.snapshotPause = new Deadline(voter.scheduler, Duration.ZERO);
  }

  /** The last entry that the state machine shows; none while it is being rebuilt. */
  Position applied() {
    return needsRestore() ? Position.NONE : applied;
  }

  byte[] lossWarning() {
    return machine.lossWarning();
  }

  boolean mayBePutAside(Predicate<Position> rivalHolds) {
    return machine.mayBePutAside(rivalHolds);
  }

  Roster roster() {
    return needsRestore() ? Roster.NONE : roster;
  }

  void replaceSnapshot() {
    voter.change(() -> snapshotWanted = true);
  }

  void snapshotIfAhead() {
    voter.change(() -> snapshotWanted |= applied().index() > log.snapshot().at().index());
  }

  boolean isReplacingSnapshot() {
    return snapshotWanted;
  }

  private boolean needsRestore() {
    return broken || boot != voter.boot() || applied.index() < log.start().index();
  }

  void run() {
    while (!voter.isClosed()) {
      voter.await(
          () -> needsRestore() || applied.index() < log.commit() || isSnapshotDue(),
          voter.read(log::isEmpty)
              ? Scheduler.FOREVER
              : LOOK_FOR_DAMAGE_EVERY.multipliedBy(voter.isResting() ? 8 : 1));
      try {
        step();
      } catch (IOException | RuntimeException failure) {
        if (!machine.isDamaged() && !isOfTheDisk(failure)) {
          LOG.log(Level.ERROR, "A committed catalog command could not be applied.", failure);
          voter.stop(
              "This catalog voter stopped, rather than skip a command that it could not apply ("
                  + failure.getMessage()
                  + "). Restart it with the release that the other nodes run.");
          return;
        }
        rebuildSoon(String.valueOf(failure.getMessage()));
      }
    }
  }

  private static boolean isOfTheDisk(Exception failure) {
    return failure instanceof PermacodeException known
        && (known.kind() == Kind.DISK_FULL || known.kind() == Kind.UNAVAILABLE);
  }

  private void step() throws IOException {
    if (voter.isClosed()) {
      return;
    } else if (emptyState == null) {
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      machine.snapshot(out);
      emptyState = out.toByteArray();
    }
    if (voter.read(this::needsRestore)) {
      restore(emptyState);
    } else if (machine.isDamaged()) {
      rebuildSoon("A temporary file is damaged.");
    } else if (voter.read(this::isSnapshotDue)) {
      takeSnapshot();
    } else {
      applyNext();
      tidyArchive();
    }
  }

  private void tidyArchive() {
    try {
      voter.archive.dropDraft();
      if (taken != null && voter.folder.hasSaved(taken.snapshot)) {
        voter.archive.keepOnly(taken.snapshot, taken.sealedFiles);
        taken = null;
      }
    } catch (PermacodeException nextTime) {
      LOG.log(Level.DEBUG, nextTime.getMessage());
    }
  }

  private void rebuildSoon(String why) {
    LOG.log(Level.WARNING, "This catalog voter will rebuild its state from its log. " + why);
    voter.leadership().ifPresent(Leadership::handOver);
    voter.change(
        () -> {
          broken = true;
          voter.stepDown();
        });
    voter.await(() -> false, RETRY_AFTER);
  }

  private void restore(byte[] empty) throws IOException {
    long bootAtStart;
    Snapshot snapshot;
    synchronized (voter) {
      broken = true;
      bootAtStart = voter.boot();
      snapshot = log.snapshot();
    }
    if (snapshot.equals(Snapshot.NONE)) {
      machine.restore(new ByteArrayInputStream(empty));
    } else if (!restoreFrom(snapshot)) {
      return;
    }
    bytesSinceSnapshot = 0;
    voter.change(
        () -> {
          broken = false;
          boot = bootAtStart;
          applied = snapshot.at();
          roster = snapshot.roster();
        });
  }

  private boolean restoreFrom(Snapshot snapshot) throws IOException {
    try {
      if (voter.folder.snapshots.isIntact(snapshot)) {
        try (Disk.File file = voter.folder.snapshots.open(snapshot)) {
          machine.restore(SnapshotFiles.state(file));
        }
        return true;
      }
    } catch (PermacodeException e) {
      throw e.kind() == Kind.DAMAGED ? PermacodeException.unavailable(e.getMessage()) : e;
    }
    voter.change(
        () -> {
          if (snapshot.equals(log.snapshot())) {
            LOG.log(Level.WARNING, "The catalog's snapshot is damaged, so its log is set aside.");
            voter.startAfresh(voter.cluster());
          }
        });
    return false;
  }

  private void applyNext() {
    Entry entry;
    long index;
    long cluster;
    synchronized (voter) {
      if (needsRestore() || applied.index() >= log.commit()) {
        return;
      }
      index = applied.index() + 1;
      entry = log.entry(index);
      cluster = roster.cluster();
    }
    long newCluster = entry.roster().map(Roster::cluster).orElse(cluster);
    if (cluster != 0 && newCluster != cluster) {
      machine.moved(newCluster);
    }
    byte[] result = entry.command().length == 0 ? NO_RESULT : machine.apply(entry.command());
    bytesSinceSnapshot += entry.bytes();
    purgeWanted |= machine.wantsLogPurged();
    voter.change(
        () -> {
          applied = new Position(entry.term(), index);
          roster = entry.roster().orElse(roster);
        });
    voter.leadership().ifPresent(leadership -> leadership.applied(index, result));
  }

  private boolean isSnapshotDue() {
    long entries = applied.index() - log.snapshot().at().index();
    return entries >= 0
        && (snapshotWanted
            || purgeWanted
            || entries >= voter.setup.snapshotEveryEntries()
            || bytesSinceSnapshot >= bytesBetweenSnapshots())
        && snapshotPause.passed();
  }

  /**
   * Entries stay in memory until a snapshot, so one is taken as soon as it costs less than they
   * did.
   */
  private long bytesBetweenSnapshots() {
    return Math.min(
        voter.setup.snapshotEveryBytes(), Math.max(WORTH_A_SNAPSHOT_BYTES, log.snapshot().bytes()));
  }

  private void takeSnapshot() throws IOException {
    taken = null;
    try (SnapshotFiles.Draft draft = voter.folder.snapshots.newDraft()) {
      OutputStream out = new BufferedOutputStream(draft, 1 << 18);
      List<Long> sealedFiles = machine.seal();
      machine.snapshot(out);
      out.write(SnapshotFiles.listOf(sealedFiles));
      out.write(Terms.trailer(voter.read(() -> log.termStartsThrough(applied.index()))));
      out.flush();
      Snapshot snapshot = draft.finish(applied, roster);
      taken = new Taken(snapshot, sealedFiles);
      bytesSinceSnapshot = 0;
      voter.change(
          () -> {
            snapshotWanted = false;
            if (!needsRestore()) {
              log.compact(snapshot, purgeWanted ? 0 : voter.setup.snapshotEveryEntries() / 16);
            }
          });
      purgeWanted = false;
    } catch (PermacodeException e) {
      // The log only grows meanwhile. If it was the state that failed, the next step sees that.
      LOG.log(Level.WARNING, "The catalog's snapshot could not be written. " + e.getMessage());
      snapshotPause = new Deadline(voter.scheduler, RETRY_AFTER.multipliedBy(5));
    }
  }
}
