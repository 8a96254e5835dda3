# A run without the restated day frees the retry that has it

Open.

**Found by** an independent tester (a model), reading the fix of [failed-hours-of-growing-folders](failed-hours-of-growing-folders.md).

**Shows as** 1,111 users for 1,011, with exit status 0. An hourly load with no `--id` over a growing folder fails with `day=1`, which is then restated. The job is refused until the raw `day=1` is moved away, and then runs.
Once that day is back, the job puts the withdrawn rows beside their restatement. It takes a `DIR` with partitions.

**Cause.** The run between takes over the failed claim (`Succession.hasFoundAllOf`), and leaves no tombstone for the files that it lacks.

**Not fixed.** No fix has been tried. That run would have to leave a tombstone of just those files whose folders were restated. Tombstones that go by paths have [refused sound jobs](fixes-for-failed-hours-went-wrong.md), so it needs a tester of its own.

**Meanwhile** `forget` the claim before the job runs again, which leaves the tombstone, or give loads an `--id`.

**Test.** `RestatingTest.aRetryDoesNotUndoARestatementAfterItsDayWasAwayForAnHour`, expected to fail.
