package dev.permacode.simulator.workload;

import dev.permacode.backup.Backup;
import dev.permacode.backup.BackupRun;
import dev.permacode.backup.Summary;
import dev.permacode.backup.Watcher;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import dev.permacode.store.Location;
import java.util.OptionalLong;

/** Adds to a dictionary's backup. Whenever that is stopped, what it had must still be whole. */
final class BackupJob extends OperatorJob {
  private final Location folder;

  BackupJob(Workload workload, Location folder) {
    super(workload);
    this.folder = folder;
  }

  @Override
  boolean attempt(SimProcess operator, Permacode client) {
    long owed = workload.checks.told().latestOwed();
    Summary made = BackupRun.backUp(client, ledger.dictionary, folder, Watcher.NONE);
    Summary found = check(operator);
    if (made.version() < owed
        || found.version() != made.version()
        || found.strings() != ledger.codes(made.version()).length) {
      throw new Violation(
          "WholeBackups",
          "%s was made, with version %d owed, and %s is there".formatted(made, owed, found));
    }
    cluster.coverage.reachIf(
        made.strings() > 0 && made.strings() < found.strings(), Case.BACKUP_ADDED_TO);
    return true;
  }

  private Summary check(SimProcess operator) {
    try {
      return Backup.open(folder, OptionalLong.empty()).check(operator, Watcher.NONE);
    } catch (PermacodeException e) {
      throw new Violation("WholeBackups", e.getMessage(), e);
    }
  }
}
