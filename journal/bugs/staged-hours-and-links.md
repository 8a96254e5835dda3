# Staged hours come back, and `encode` adds to an export that has gone

**Found by** an independent tester (a model), reading [fixes-for-failed-hours-went-wrong](fixes-for-failed-hours-went-wrong.md), which caused the first case. The model that fixed them found the last two in the first fixes for the two before. None of the jobs had an `--id`.

**Showed as** 1,110 users for 110, or 100 of 1,100, with exit status 0 from the readers. The last case refused sound loads.

| Case | Cause | Fix |
|---|---|---|
| new-file-of-a-loaded-stem-is-not-missed | A new `events.jsonl` passed for a conversion of the loaded `events.csv`, so a refused load left no word of it | It passes for one only if the old file is not among the run's inputs |
| encode-behind-a-link-is-added | Only a load's plan had its PATHs, so other commands saw no input go from behind a link | `encode`, `decode` and `mark` have theirs, and record their links |
| first-file-clears-a-staged-folder | A load that failed on `h7/_temporary` listed only the files beside it, and a load of those cleared its claim | A failure before the listing owes all that its folders now hold, and stays while they have unfinished data |
| forgotten-staged-day-undoes-restatement | `forget` found none of the listed files missing, and left no tombstone | It leaves one if the failure came before the listing, and a restatement has followed |
| glob-retry-of-staged-hour-undoes-restatement | The failure was known only by its command, and the glob gave other words once Spark had finished | It keeps the paths of the files that it found beside `_temporary` |
| The same, where no file had come out yet, or the retry has one more PATH | It had no file to be known by | It keeps the digests of the places that it read. Files there that are older than a restatement since count as its own |
| A restating glob was refused whenever an export had one of a staged night's paths (staged-night-stops-later-exports) | The tombstone kept the paths that were found beside `_temporary` | A restating job keeps only the places |

The bound by time is what lets a landing folder, or a nightly export, go on after such a restatement.

**Test.** `StagedHoursTest`. `FailedHoursTest`: `aRefusedReplayLeavesWordOfANewFileBesideOneWithItsStem`, `theFirstFileOfAFolderThatIsStillStagedDoesNotMakeItGood`, `aStagedDayStaysOutOnceItsFailureIsForgottenOrTakenOver` and `aGlobThatMetStagedFilesDoesNotUndoItsRestatement`.
`RestatingTest.norIsAnExportThatALinkNowLeadsTo`.

**Cost.** `encode`, `decode` and `mark` need `--append` through a link that leads to each hour in turn. After a staged failure, another file from those PATHs that is older than the restatement needs an `--id` to go into the restated folder.
Claims and tombstones have optional fields.

**No fix** where all of the staged files are written after the restatement, and a glob gives the retry other words. The failed run knew no name, size or bytes of theirs, so they look just like the next export to that folder, which must be let in
(`aStagedNightDoesNotStopAGlobOverFreshExports`).

**Since 0.4.0**, [revisions](../output-folders.md#revisions) have replaced the rules on this page.
