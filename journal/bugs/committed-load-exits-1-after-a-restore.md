# A committed load exited with 1 after a restore

**Found by** an independent tester (a model), on real processes. Case: `committed-load-exits-1-after-a-restore`.

**How it showed.** A writer had not yet heard of its commit when the catalog was restored and stopped. It said that its load would never commit. The newest folders were put back, and had it. No code was lost.

**Cause.** The stopped catalog answered the writer's withdrawal as if it knew every version.

**First fix.** A stopped dictionary gave no verdict on a writer that had read all its input, unless that leader had opened its attempt. That left out a restore that
[doesn't show](restored-snapshot-gives-codes-again.md). Take the snapshot just before the commit: every disk, and all that the writer has heard, are then as after a power cut at that moment, when 1 is the true answer. So no check on the
server can tell.

**Fix.** Only a leader that has led since before the run could commit knows that it did not. Answers carry the leader's era, and the writer believes "stopped" only from the one that it last heard while reading.
That replaces the first fix.

**Test.** `OldCatalogTest.aWriterThatMissedItsCommitIsNotToldByAnOldCatalogThatThereWasNone` and the two after it.

**Cost.** A load that fails after its input was read, under another leader than before, exits with 3. Its rerun then gives the true refusal.

A `create` that is retried into a restored catalog can still exit with 1, although the newest folders have the dictionary. It is empty, and has given no code.
