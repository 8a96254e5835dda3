package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.PermacodeException.Kind;
import dev.permacode.core.env.Disk;
import dev.permacode.core.env.Permits;
import dev.permacode.core.env.Scheduler;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A voter's files: its log, the snapshot that the log follows, and any that were set aside. */
final class Folder {
  /** Starts the name of a file that is kept only for a person to look at. */
  static final String SET_ASIDE = "set-aside-";

  private static final System.Logger LOG = System.getLogger(Folder.class.getName());

  final SnapshotFiles snapshots;
  final Disk disk;
  private final Scheduler scheduler;

  private final LogFile logFile;

  /** Keeps a check from reading a file that is half replaced. */
  private final Permits replacing;

  /** What the log's file is known to start with, and the snapshot that it follows. */
  private record Saved(LogFile.Written log, Snapshot snapshot) {}

  private volatile @Nullable Saved saved;
  private volatile boolean setsAsideNext;
  private volatile boolean hasSetAside;

  Folder(Scheduler scheduler, Disk disk) {
    this.scheduler = scheduler;
    this.disk = disk;
    this.snapshots = new SnapshotFiles(scheduler, disk);
    this.logFile = new LogFile(disk);
    this.replacing = new Permits(scheduler, 1);
  }

  /**
   * Reads the log, and changes nothing but a leftover draft. If the log is damaged, the node is no
   * longer the voter that it was. It keeps the entries before the damage, which may be the best
   * that survive.
   */
  Log open(Owner blank) {
    List<String> names = disk.list();
    hasSetAside = names.stream().anyMatch(name -> name.startsWith(SET_ASIDE));
    if (names.contains(ArchiveFiles.DRAFT)) {
      dropArchiveDraft();
    }
    LogFile.Found found = LogFile.read(disk);
    Log log = found.log();
    boolean usable = log != null && snapshots.isIntact(log.snapshot());
    if (found.damaged() || (log != null && !usable)) {
      LOG.log(
          Level.WARNING,
          "The catalog's %s is damaged. It will be set aside, and copied from the other voters."
              .formatted(found.damaged() ? "log" : "snapshot"));
      setAsideBeforeNextSave();
    }
    if (log == null || !usable) {
      return new Log(blank, Snapshot.NONE);
    } else if (found.damaged()) {
      Owner was = log.owner();
      log.setOwner(new Owner(blank.id(), was.cluster(), was.address(), was.seeds()));
    }
    log.learnTerms(snapshots.termStarts(log.snapshot()));
    log.askForNewFile();
    return log;
  }

  /** A voter that has lost its seat applies no more entries, so it would never tidy this. */
  private void dropArchiveDraft() {
    try {
      disk.delete(ArchiveFiles.DRAFT);
    } catch (PermacodeException nextTime) {
      LOG.log(Level.DEBUG, nextTime.getMessage());
    }
  }

  void setAsideBeforeNextSave() {
    setsAsideNext = true;
    hasSetAside = true;
  }

  /** Whether a restart would go on from this snapshot. */
  boolean hasSaved(Snapshot snapshot) {
    Saved known = saved;
    return known != null && known.snapshot().equals(snapshot);
  }

  boolean hasSetAside() {
    return hasSetAside;
  }

  /** For one thread at a time. {@code current} gives the snapshot of the log in memory. */
  void save(Log.Unsaved state, Supplier<Snapshot> current) {
    try {
      if (state.whole()) {
        replacing.run(() -> replace(state, current));
      } else {
        logFile.save(state);
        saved = new Saved(logFile.written(), state.snapshot());
      }
    } catch (PermacodeException e) {
      saved = null;
      logFile.abandon();
      throw e;
    }
  }

  private void replace(Log.Unsaved state, Supplier<Snapshot> current) {
    saved = null;
    boolean keepsOld = setsAsideNext;
    String aside = keepsOld ? SET_ASIDE + HexFormat.of().toHexDigits(scheduler.randomLong()) : "";
    if (keepsOld && disk.list().contains(LogFile.NAME)) {
      copy(LogFile.NAME, aside + "-" + LogFile.NAME);
    }
    setsAsideNext &= !keepsOld;
    logFile.save(state);
    saved = new Saved(logFile.written(), state.snapshot());
    List<String> unused = new ArrayList<>(snapshots.finished());
    unused.remove(SnapshotFiles.name(state.snapshot().file()));
    unused.remove(SnapshotFiles.name(current.get().file()));
    for (String name : unused) {
      if (keepsOld) {
        disk.rename(name, aside + "-" + name);
      } else {
        disk.delete(name);
      }
    }
  }

  private void copy(String from, String to) {
    try (Disk.File original = disk.openUncached(from);
        Disk.File copy = disk.create(to)) {
      byte[] buffer = new byte[1 << 18];
      for (long at = 0; at < original.size(); at += buffer.length) {
        int length = (int) Math.min(buffer.length, original.size() - at);
        original.read(at, buffer, 0, length);
        copy.write(at, buffer, 0, length);
      }
      copy.sync();
      disk.syncDirectory();
    } catch (PermacodeException e) {
      disk.delete(to);
      throw e;
    }
  }

  /** Reads what a restart would, and returns the names of the files that have lost something. */
  List<String> check() {
    return replacing.call(
        () -> {
          Saved expected = saved;
          List<String> damaged = new ArrayList<>();
          if (expected != null && !reads(() -> logFile.startsWith(expected.log()))) {
            damaged.add(LogFile.NAME);
          }
          if (expected != null && !reads(() -> snapshots.isIntact(expected.snapshot()))) {
            damaged.add(SnapshotFiles.name(expected.snapshot().file()));
          }
          return damaged;
        });
  }

  private static boolean reads(BooleanSupplier check) {
    try {
      return check.getAsBoolean();
    } catch (PermacodeException e) {
      if (e.kind() != Kind.DAMAGED) {
        throw e;
      }
      return false;
    }
  }

  void close() {
    logFile.close();
  }
}
