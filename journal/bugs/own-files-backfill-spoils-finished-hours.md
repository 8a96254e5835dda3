# A backfill in parts spoilt finished hours

**Found by** an independent tester (a model).

**How it showed.** After an `--own-files` backfill had exited with 0, readers refused each hour in which some machine had no file.

**Cause.** The idle part's empty manifest of the hourly load stayed, and readers missed that load's other part, which the backfill had replaced.

**Fix.** The hour's log excuses the part that a backfill replaces.

**Test.** `FloorsTest.aBackfillInPartsLeavesAnHourWholeThoughAPartHasNoFileForIt`.
