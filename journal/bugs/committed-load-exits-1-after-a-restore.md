# A committed load exited with 1 after a restore

**Found by** an independent tester (a model), on real processes. Case: `committed-load-exits-1-after-a-restore`.

**How it showed.** A writer had not yet heard of its commit when the catalog was restored and stopped. It said that its load would never commit. The newest folders were put back, and had it. No code was lost.

**Cause.** The stopped catalog answered the writer's withdrawal as if it knew every version.

**Fix.** A stopped dictionary gives no verdict on a writer that has read all its input, unless this leader opened its attempt. The outcome is then unknown, which is exit status 3.
A writer that has joined a new attempt before the loss comes to light is still told that it failed.

**Test.** `OldCatalogTest.aWriterThatMissedItsCommitIsNotToldByAnOldCatalogThatThereWasNone`.

**Cost.** Some loads that did fail exit with 3.
