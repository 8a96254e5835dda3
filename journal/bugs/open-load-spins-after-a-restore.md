# A load that was open during a restore asked without end

**Found by** a second reader of the tests (a model), in [one seed of a drill](loosened-tests.md).

**How it showed.** Every folder went back to a snapshot while a load was open. Its writer reported, was stopped and began again, 6,755 times in the 20 s of the test. No code was wrong.

**Cause.** The restored catalog gave the load a lower attempt than it had. A writer never takes a lower one, since a replaced leader may name it.

**Fix.** The leader makes sure that it is current, and then refuses a writer whose attempt is above the open one. The load fails, says why, and can be run again.

**Test.** `OldCatalogTest.aLoadThatBeganAfterTheSnapshotEndsAtOnce`. It was not tried on real processes.

**Cost.** Such a load used to commit in the end, if enough attempts were abandoned in time.
