# A failed replay stopped a finished hour

**Found by** an independent tester (a model).

**How it showed.** Readers refused the day while the cluster was down.

**Cause.** Every failed run kept its note.

**Fix.** One that has published nothing, and whose inputs all have finished files, takes it back. One that is killed, or fails before it has listed them, still keeps it.

**Test.** `NotesTest.aFailedReplayStopsReadersOnlyIfItHadALateFile`.

**Cost.** None.
