package dev.permacode.backup;

import dev.permacode.core.values.Spellings;
import dev.permacode.records.BackupManifest;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;

/** Format 4 left prefixes and domains in a backup's manifests, even after an erasure. */
final class FormatFourBackups {
  private FormatFourBackups() {}

  static boolean mayQuoteErasedValues(BackupIndex backup) {
    if (!mayBeOne(backup.last)) {
      return false;
    }
    BackupManifest first = backup.manifest(backup.last.firstRun());
    AtomicBoolean hasErasure = new AtomicBoolean();
    if (mayBeOne(first)) {
      backup.forEachVersionOf(first, it -> it.erased().ifPresent(_ -> hasErasure.set(true)));
    }
    return hasErasure.get();
  }

  /** Its blocks have no keys, unless the cluster was upgraded while it ran. */
  private static boolean mayBeOne(BackupManifest run) {
    return !run.inherits()
        && run.partsFiles().isEmpty()
        && (!hasKeys(run)
            || !Arrays.equals(
                run.rules().frame(), run.rules().withSpellings(Spellings::sealed).frame()));
  }

  private static boolean hasKeys(BackupManifest run) {
    return run.parts().stream()
        .flatMap(it -> it.blocks().stream())
        .anyMatch(it -> !it.key().isEmpty());
  }
}
