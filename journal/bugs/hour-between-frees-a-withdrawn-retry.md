# A run without the restated day frees the retry that has it

**Found by** an independent tester (a model), reading the fix of [failed-hours-of-growing-folders](failed-hours-of-growing-folders.md).

**Showed as** 1,111 users for 1,011, with exit status 0. An hourly load with no `--id` over a growing folder fails with `day=1`, which is then restated. The job is refused until the raw `day=1` is moved away, and then runs.
Once that day was back, the job put the withdrawn rows beside their restatement. It takes a `DIR` with partitions.

**Cause.** The run between took over the failed claim (`Succession.hasFoundAllOf`), and left no tombstone for the files that it lacked.

**Fix.** If a restatement has followed the failure, that run leaves a tombstone of those files' paths (`Arrears.tombstoneOf`). It names no command, so it does just what the claim did: it keeps them out of the folders that were restated since.
A run that restates leaves out the paths beside its own inputs, or its own restatement would stop the next night's export to them.

**Test.** `RestatingTest.aRetryDoesNotUndoARestatementAfterItsDayWasAwayForAnHour`. In `FailedHoursTest`, `anHourBetweenKeepsAFailedDayOutOnlyIfThatWasRestated` and `aNightWithFewerFilesThanAFailedOneDoesNotStopTheNext`.

**Cost.** One small file for each such failure. If the day is restated only after the run between, the failure has ended by then. Its file is then added when it comes back, as any late file is.
