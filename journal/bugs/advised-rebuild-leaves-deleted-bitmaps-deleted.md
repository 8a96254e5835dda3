# The advised `--rebuild` left deleted bitmaps deleted

- **Found by:** An independent tester (a model).
- **Showed as:** Another program deleted old days. `--rebuild` ended the refusal, put back only those within `--since`, and `count` was short.
- **Cause:** Before the bound, only files that others had added were looked for.
- **Fix:** What the source has is put back. The table is compared with our last snapshot, and any other change is refused by name, with the snapshot to roll back to.
- **Test:** `TableHistoryTest.aRebuildPutsBackDeletedBitmapsOrNamesTheSnapshotThatHasThem` and `TableHistoryTest.aUserCanBeDeletedFromACodedDayThatHasOutlivedItsEvents`, and the model.
- **Cost:** A target's own retention needs `--assume-same` too, and must not be shorter than its source's, or the days come back.
