# A restatement of one part's day lost another part's

**Found by** `OverlapsTest`, at seed 2568 of the first 3,000.

**Showed as** a day with no rows in a folder that readers took for whole. A load of two parts had committed, one part's day was restated, and the other part was still writing its own.

**Cause.** A tombstone of any part refused every part that had no manifest yet, and a refused run drops its claim. The retry of a killed part was refused too.

**Fix.** A part that has claimed its files goes on beside the tombstone of a part that had finished in other folders. Every part has its claim by the commit, so a later job that wanted those files gone has left a tombstone for that very part.
The first form of this didn't look at the folders, and a second tester (a model) had a killed part bring back half of a forgotten day.

**Test.** `UnfinishedTest.aPartStillWritesItsDayWhenAnothersIsRestated`, and `aKilledPartDoesNotBringBackHalfOfAForgottenDay`.

**Cost.** None.
