# An older backfill hid a newer one that failed

**Found by** an independent tester (a model).

**How it showed.** The failed hour passed for empty.

**Cause.** A partition's earlier runs were those found at the survey, after the input was listed.

**Fix.** They are taken once, from DIR, before the run's first note.

**Test.** `NotesTest.anOlderRunLeavesTheNotesOfANewerOneThatFailed`.

**Cost.** None.
