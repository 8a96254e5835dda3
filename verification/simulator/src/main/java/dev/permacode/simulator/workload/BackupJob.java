package dev.permacode.simulator.workload;

import dev.permacode.backup.Backup;
import dev.permacode.backup.BackupRun;
import dev.permacode.backup.BackupSizes;
import dev.permacode.backup.Summary;
import dev.permacode.backup.Watcher;
import dev.permacode.client.Permacode;
import dev.permacode.core.PermacodeException;
import dev.permacode.core.strings.Codes;
import dev.permacode.core.strings.PackedBlock;
import dev.permacode.simulator.cluster.Case;
import dev.permacode.simulator.world.SimProcess;
import dev.permacode.simulator.world.Violation;
import dev.permacode.store.Location;
import java.util.HashSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;

/** Adds to a dictionary's backup. Whenever that is stopped, what it had must still be whole. */
final class BackupJob extends OperatorJob {
  private final Location folder;

  BackupJob(Workload workload, Location folder) {
    super(workload);
    this.folder = folder;
  }

  @Override
  boolean attempt(SimProcess operator, Permacode client) {
    BackupSizes sizes = chance.oneIn(4) ? BackupSizes.DEFAULT : BackupSizes.TINY;
    long before = versionInFolder();
    long owed = workload.checks.told().latestOwed();
    Summary made = BackupRun.backUp(client, ledger.dictionary, folder, sizes, Watcher.NONE);
    Summary found = check(operator);
    checkErased(made.version());
    cluster.coverage.reachIf(
        before > 0
            && ledger.erased().stream()
                .anyMatch(
                    it ->
                        ledger.isErased(it, made.version())
                            && !ledger.isErased(it, before)
                            && ledger.code(it, before) != Codes.NONE),
        Case.BACKUP_REWRITTEN_FOR_AN_ERASURE);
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

  private long versionInFolder() {
    try (Backup backup = Backup.open(folder, OptionalLong.empty())) {
      return backup.head().version();
    } catch (PermacodeException e) {
      e.rethrowUnless(PermacodeException.Kind.NOT_FOUND);
      return 0;
    }
  }

  /** It has no string that its version has erased, and has all that nobody has asked to erase. */
  private void checkErased(long version) {
    Set<String> readable = new HashSet<>();
    try (Backup backup = Backup.open(folder, OptionalLong.empty())) {
      backup
          .plainBlocks()
          .map(PackedBlock::unpack)
          .forEach(
              strings ->
                  IntStream.range(0, strings.count())
                      .filter(row -> !strings.isErased(row))
                      .forEach(row -> readable.add(Objects.requireNonNull(strings.text(row)))));
    }
    for (long code : ledger.codes(version)) {
      String value = ledger.value(code);
      if (!ledger.mayDecode(code, version, readable.contains(value) ? value : null)) {
        throw new Violation(
            "WholeBackups",
            "the backup of version %d is wrong on whether %s is erased".formatted(version, value));
      }
    }
  }

  private Summary check(SimProcess operator) {
    try (Backup backup = Backup.open(folder, OptionalLong.empty())) {
      return backup.check(operator, Watcher.NONE);
    } catch (PermacodeException e) {
      throw new Violation("WholeBackups", e.getMessage(), e);
    }
  }
}
