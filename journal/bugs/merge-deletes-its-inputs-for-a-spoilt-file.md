# A merge deleted its inputs for a spoilt file

- **Found by:** An independent tester (a model).
- **Showed as:** With one replica, one bit flipped in a merged file's directory as it was written. The sound inputs were deleted, and after a restart no string could be read.
- **Cause:** `PackWriter.checkMerged` read the slabs by the directory in memory, and never the one on the disk.
- **Fix:** It first reads the whole file as a restart would (`PackCheck.requireSound`). Rewrites for erasures and for room take the same path. A load's file had the same gap, and is read back if it is the only copy.
- **Test:** `OnlyCopyTest.aMergeWhoseDirectoryIsSpoiltOnWritingReplacesNothing`, `SpoiltCopyTest.aLoadWithOneReplicaIsNotConfirmedOnASpoiltCopy`.
- **Cost:** A merge reads its result twice, and a load with one replica reads its file once. Neither was timed.
