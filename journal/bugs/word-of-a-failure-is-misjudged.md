# Word of a failed load was cleared too soon, or never

**Found by** an independent tester (a model), reading the fixes of [next-hour-erases-failed-hour](next-hour-erases-failed-hour.md). All are of loads with no `--id`, but for the globs.

**Showed as** 2,000 of 3,000 users or a doubled day, with exit status 0, and as sound folders that were refused.

**Cause.** Two runs were taken for one job if they had one file or their PATHs in common.

**Fix.** A run is a failed one's retry only if it has no other files. It clears the word only if each file that the failed one found, or that has come since, is read by it or a later job, or has gone.

| Case | Cause | Fix |
|---|---|---|
| failed-night-doubles-the-next-day | A run stood where a failed one did if that had no files, or one in common. Its `--replace-partitions` then spared the jobs in between | A retry has no file that the failed run lacked. If one is newer than the failure, it may be either, and is refused where that matters |
| late-hour-of-a-glob-counts-as-empty | A pattern that matched nothing was awaited as a file's name | It stands for whatever matches later |
| landing-hour-clears-an-early-failure | A run that failed before its listing was made good by any files | It looks at its PATHs as it gives up |
| earlier-run-clears-a-later-failure | The same PATHs were taken for the same files | Only in a run that began after the other had looked |
| one-file-clears-a-late-folder | One file below a late PATH was enough | It takes all that are there |
| failure-at-a-used-path-leaves-no-word | Files that the folder once had counted as there | Only those that it has |
| glob-over-days-misses-a-failed-day | `Globs` looked no higher than the folder that has all of the PATHs | It climbs partitions, until the PATHs are seen to leave out a file |
| forget-stops-the-hourly-job | The tombstone had every file that the failed run had listed | Only those that the folder lacks |
| failed-hour-blocks-other-hours-files | A table's only file was like no other hour's | It is like those of its ending |
| good-retry-leaves-the-folder-refused | Only one run's real paths counted | So do later jobs' files, links, and a run that writes the very same names |
| parallel-catch-up-revives-a-failure | A word was passed over, and so written again, after its input had come and been loaded | Not once the input is there |
| anothers-typo-stops-loads-in-a-sticky-folder | Failing to pass over another user's word failed the load | The word stays as it is |

A second tester (a model) then read these fixes.

| Case | Cause | Fix |
|---|---|---|
| retry-with-one-more-file-undoes-restatement | As a new job, it was not held to what had followed the failure | It is refused a folder that has been restated since |
| second-failed-night-spares-the-hours | A second failure took the standing of the first, and kept it once that was forgotten | Only a run that names its files takes it |
| forgotten-outage-stops-the-hourly-job | A run that a tombstone refused left no word, though it had new hours too | It leaves word of those |
| early-glob-is-never-made-good, hour-of-only-a-part-file-is-cleared | A look at the PATHs took `_SUCCESS` for data, and missed `a.csv.part` and Hive's files | It takes data under the names that it will have |

**No fix** for a Spark job that fails with some files written, and whose retry names them anew. A load that met the first attempt stays missed until it is forgotten. The folder has the same bytes as after a landing folder's hour that was cleared
away unread, and followed by the next (`FailedHoursTest.theNextHourDoesNotClearAFailureThatCameBeforeTheListing`). The other way round, a load that found nothing but `_temporary` is made good by any later files at that PATH.

**Test.** `FailedHoursTest`, `LoadsWithNoIdTest`. The sticky folder needs two users, and was checked only by the tester's script.

**Cost.** A retry with more files is a new job, and its `--replace-partitions` removes the jobs since the failure. A late rerun of a withdrawn load that meets an outage leaves word, which takes `forget`. A glob in one day
is refused if another day has a failed hour and no other has such files. In a sticky folder, readers are refused until the user who mistyped a PATH has put it right or forgotten it.
