# A committed load exited with 1 after a restore

**Found by** an independent tester (a model), on real processes. Case: `committed-load-exits-1-after-a-restore`.

**How it showed.** A writer had not yet heard of its commit when the catalog was restored and stopped. It said that its load would never commit. The newest folders were put back, and had it. No code was lost.

**Cause.** The stopped catalog answered the writer's withdrawal as if it knew every version.

**Fix.** A stopped dictionary gives no verdict on a writer that has read all its input, unless this leader opened its attempt. The outcome is then unknown, which is exit status 3.
A writer that has joined a new attempt before the loss comes to light is still told that it failed.

**Test.** `OldCatalogTest.aWriterThatMissedItsCommitIsNotToldByAnOldCatalogThatThereWasNone`.

**Cost.** Some loads that did fail exit with 3.

**Still open.** Every folder goes back by a restore that [doesn't show](restored-snapshot-gives-codes-again.md), after a commit of which the writer has not heard. If the load then fails, it exits with 1, and putting the newest folders back
brings its commit back. `OldCatalogTest.norAfterARestoreThatNothingShows` is expected to fail.

No fix can tell this case apart. Take the snapshot just before the commit: every disk, and all that the writer has heard, are then as after a power cut at that moment, when 1 is the true answer. The only way left is never to exit with 1 once
a load's strings are sent and the leader has changed. A rerun with the same `--id` is right in both cases.
