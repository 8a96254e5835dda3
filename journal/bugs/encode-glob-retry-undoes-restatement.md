# The next hour of a failed `encode` brings back withdrawn rows

**Found by** an independent tester (a model), reading [more-retries-undo-restatements](more-retries-undo-restatements.md). The second case was a lead of the model that made those fixes, and a test showed it.

**Showed as** 500 users for 100, with exit status 0. `encode in/*.csv` failed in an outage, its folder was restated, and the glob then ran with one more file.
The same command did it too, if the failed day's files had been away for a run between.

**Cause.** A failed `encode` or `mark` was known only by its command, and a run that took its claim over left no tombstone. Loads are known by their files' paths as well.

**Fix.** The rules by paths hold for all jobs that add codes and have no id (`Plan.isKnownByPaths`). These commands take no `--id` to say that a path has new rows, so only a file that is older than a restatement counts as the failed one.
Without that bound, a nightly export to the same paths would be refused after one restatement by hand.
The tombstone that a run between leaves has an id of its own. The first attempt gave it the job's, which refused that command whatever its files.
Another command that itself restates is not held to those paths, just as it isn't after an `encode` that finished. At first it was, and one failed night stopped later ones and their readers
(unchanged-file-stops-nightly-encodes and failed-night-stops-a-wider-window, found by another tester, a model).

**Test.** `RestatingTest`: `aFailedEncodesGlobWithOneMoreFileDoesNotUndoARestatement`, `anEncodeDoesNotUndoARestatementAfterItsDayWasAwayForAnHour` and, for the bounds, `theNextExportToAFailedEncodesPathsIsNoRetry` and `aFailedNightOfARestatingEncodeStopsNoWiderWindow`.

**Cost.** `encode` and `mark` read the manifests of their folders' restatements. Withdrawn files that are fetched again get new times, so under other words they still pass for the next export. So does a glob with one more file and `--replace-partitions`.

**Since 0.4.0**, [revisions](../output-folders.md#revisions) have replaced the rules on this page.
