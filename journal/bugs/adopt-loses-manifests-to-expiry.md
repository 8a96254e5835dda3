# `adopt` could lose an output's manifests

**Found by** `OverlappingRunsTest`, at seed 20, once `adopt` was in it.

**How it showed.** A run at the adopted revision, with other files, exited with 0.

**Cause.** The earlier manifests were deleted before their successors were published, and the successors' uploads expired in between. No run can make those again.

**Fix.** They are deleted last, by whoever finds the successors there. Until then writers ask for `adopt`, which fails if it has lost one.
Seed 300324 showed that `forget NOTE` could give such a folder a log, so that it passed for adopted. It now asks for `adopt` too.

**Test.** `OverlappingRunsTest.whileAnEarlierReleasesOutputIsAdopted`.
