# A retry, a replay and a new load are taken for one another

**Found by** independent testers and those who wrote earlier fixes (all models), as suspicions. Each was then reproduced.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| Old rows counted, after a failed `--overwrite` with no id and a replay of the load that it was to overwrite | The replay wrote the same names, so passed for a retry from another folder | It doesn't, if the failed run had `--overwrite` and the folder has these very files | `FailedHoursTest.aReplayDoesNotClearTheFailureOfALoadThatWasToOverwriteIt` |
| A day without one part's rows, after another day of that load was forgotten while the part ran | The part was refused, and withdrew its claim | It keeps the claim if it has rows for other folders, as a killed part does | `UnfinishedTest.aLivePartIsMissedInItsOtherDayWhenOneIsForgotten` |
| A restatement beside the rows that it was to replace | It had a failed load's names and older times of change, as `cp -p` gives, so passed for that load's retry and spared later jobs | A claim has a digest of each input's size and time. A run with any other may be new, and is refused where that matters | `FailedHoursTest.aRetryLeavesLaterJobsOnlyIfItsInputIsAsItWas` |
| A refused folder, after two loads had retried a failed batch's files at once | Each last looked before the other had a manifest | Each looks again after its own | `UnfinishedTest.twoLoadsAtOnceMakeGoodAFailedBatch` |
| A correction of options that needed `--overwrite`, when it and its load had both failed and were retried in order | The first retry took itself for the correction of the second failure | A claim says from the start whose options it corrects | `RestatingTest.aLoadAndItsCorrectionThatBothFailedAreRetriedInOrder` |

The third test replaces one that set a changed file's time back, and expected it to pass for the old file.

**Cost.** The claim of a job with no id has 19 more bytes for each input, and takes one more look at each. A job that always has `--overwrite` and fetches its input to a new folder needs `forget` after a failed rerun of a finished hour.
A new export with the very sizes and times of the old one still passes for it.

**Since 0.4.0**, [revisions](../output-folders.md#revisions) have replaced the rules on this page.
