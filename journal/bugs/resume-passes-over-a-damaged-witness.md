# A resume passed over a damaged entry

**Found by** an independent tester (a model). Case: `resume-passes-over-a-damaged-witness`.

**How it showed.** With one bit flipped in a lost cluster's entry, its restored backup was resumed below confirmed codes.

**Cause.** Only a cluster's own damaged entries were counted.

**Fix.** Any damaged entry refuses the resume of a restored backup, and a relative's makes loads wait. The message names the file.

**Test.** `WitnessMemoryTest.aLostClustersDamagedEntryRefusesTheResumeOfARestoreAndNoLoad`, `theDamagedEntryOfAMoveKeepsOlderFoldersFromGoingOn`.

**Cost.** An operator must move the file away.
