# A backfill emptied the running hour

**Found by** an independent tester (a model).

**How it showed.** The hour was refused for good, and passed for empty.

**Cause.** The backfill took every folder with records, even if those were only another run's notes.

**Fix.** It passes over a folder with no manifest and nothing of a lower revision. The case held a HEAD that is no longer sent, so it was run holding the PUT of the same entry.

**Test.** `FloorsTest.aBackfillLeavesAnHourThatHasOnlyBegun`.

**Cost.** None.
