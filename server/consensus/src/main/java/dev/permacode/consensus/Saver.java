package dev.permacode.consensus;

import dev.permacode.core.PermacodeException;
import dev.permacode.core.env.Scheduler;
import java.time.Duration;

/** Puts the log's changes on disk, as many at a time as have gathered. */
final class Saver {
  private static final Duration RETRY_AFTER = Duration.ofMillis(500);

  /** How long a commit waits to be saved along with the next entry. */
  private static final Duration COMMIT_DELAY = Duration.ofMillis(100);

  private final Voter voter;
  private final Log log;

  Saver(Voter voter) {
    this.voter = voter;
    this.log = voter.log;
  }

  void run() {
    while (voter.await(() -> hasChanges() || !log.isCommitSaved(), Scheduler.FOREVER)) {
      voter.await(() -> hasChanges() || log.savedCommit() < log.rosterSince(), COMMIT_DELAY);
      save();
    }
    voter.folder.close();
  }

  private boolean hasChanges() {
    return !log.hasSaved(log.changes());
  }

  private void save() {
    Log.Unsaved state = voter.read(log::takeUnsaved);
    try {
      voter.folder.save(state, () -> voter.read(log::snapshot));
    } catch (PermacodeException e) {
      voter.change(
          () -> {
            log.askForNewFile();
            voter.setDiskTrouble(
                "This catalog voter will keep trying to write its log, which failed. "
                    + e.getMessage());
          });
      voter.await(() -> false, RETRY_AFTER);
      return;
    }
    voter.change(
        () -> {
          log.markSaved(state);
          voter.setDiskTrouble("");
          voter.leadership().ifPresent(Leadership::advanceCommit);
        });
  }
}
