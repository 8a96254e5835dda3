# A clone voted beside its original

**Found by** an independent tester (a model), reading the code. Cases: `clone-votes-beside-its-original`.

**How it showed.** A copy of a voter ran under the same name. After a split, both halves confirmed one code.

**Cause.** A voter was known by its id and address, not by its run.

**Fix.** A voter's gate opens only once every other voter counts this run as its latest (`Runs`). They then ignore earlier runs, which stop when they hear of it. This is kept in memory: if another voter restarts before the original has heard, it takes both again.

**Test.** `StrangersTest.aCloneAndItsOriginalNeverBothVote`, which was a loss in `LimitsTest`.

**Cost.** One more round of questions at each start. A clone that runs only for a moment stops its original until that is restarted.
