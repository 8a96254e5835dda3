# A paused backup succeeded and deleted itself

- **Found by:** An independent tester (a model).
- **Showed as:** A run paused after listing its folder, while a backup, an erasure, another backup and a load went by. It exited with 0, and named a version that the folder lacked.
- **Cause:** The run after an erasure deletes earlier manifests, which frees their numbers. The paused run took one, saw that it was replaced, and deleted its files without a word.
- **Fix:** `BackupFolder.requireKept` lists the folder afresh, and fails a run that is older than the backup's first. So it does for a run with nothing to add, which may have read such a manifest.
- **Test:** `BackupFolderTest.aRunWhoseNumberWasTakenAndFreedAgainFails`. `BackupTest.anOvertakenRunLeavesNoFiles` had expected such a run to succeed, and now expects it to fail.
- **Cost:** An overtaken run fails even if its rival has its version.
