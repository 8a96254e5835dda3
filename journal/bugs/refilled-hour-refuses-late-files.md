# A refilled hour refused late files

**Found by** an independent tester (a model).

**How it showed.** A forgotten hour was brought back by restating its day. Each late file for it was then refused, as if the hour were still empty.

**Cause.** An hour that is filled from above still counts as forgotten, to keep out a retry of a higher revision.

**Fix.** That no longer holds for the id and revision that filled it, which can only add to what is there.

**Test.** `FloorsTest.anHourThatItsDayHasFilledAgainTakesLateFilesAtThatRevision`.

**Cost.** None.
