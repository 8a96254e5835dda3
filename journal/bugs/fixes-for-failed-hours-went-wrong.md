# The fixes for failed hours let retries through, and refused sound work

**Found by** an independent tester (a model), reading the fixes of [failed-hours-of-growing-folders](failed-hours-of-growing-folders.md), [retries-and-replays-are-confused](retries-and-replays-are-confused.md) and
[killed-part-brings-back-half-a-day-of-hours](killed-part-brings-back-half-a-day-of-hours.md). All but the last case were caused by those fixes, at least in part.

**Showed as** 1,150 users for 150, or 100 of 1,100, with exit status 0, and as sound loads and folders that were refused.

| Case | Cause | Fix |
|---|---|---|
| retry-after-spark-finishes-undoes-restatement | A retry was held to restatements only for the files that its failure had listed, and those in `_temporary` were not | If it failed before its listing, the same command is held to them for all that the folder lacks |
| retry-undoes-restatement-that-dropped-a-file | A restatement whose files the retry made again passed for its own earlier run | One with an id counts against the retry's other files in its folders |
| arriving-file-passes-for-deleted | `b.csv` passed for deleted while it was `b.csv.part` | It is sought under the name that it will have |
| one-kill-stops-a-nightly-glob-for-good | The next night left a tombstone of the killed night's paths, which every export uses | A restating load with no id leaves none for another that had read nothing, if it has its paths, or they have gone from among them |
| refused-replay-stops-all-readers | A loaded file that had been compressed passed for new rows | A file that has only changed its ending leaves no word |
| restatement-is-refused-as-replaced-by-itself | A load that went back to its rows met the tombstone that it had made | It passes over those |
| renamed-download-is-no-retry | A file that was still arriving got the stamp of a missing one | Such a failure has no stamps, and goes by times of change |
| emptied-day-comes-back-by-half | `forget` noted only folders that had been deleted | It notes the one that it is given, if that is empty |

**Test.** `FailedHoursTest`, and `RestatingTest.aForgottenRestatementIsNotRefusedForTheFileThatItKept`.

**Cost.** A file that comes late to a folder which was restated after the command's failure needs an `--id`. A killed restatement with no id whose old files are fetched again to the same paths can undo the next night's, as a failed one's can.

**Not fixed.** A refused replay still leaves word of a late raw file in the restated day, even if the restatement has its rows under another name. Nothing tells those from new rows, so it takes `forget`. `RestatingTest.aRefusedReplayLeavesNoWordOfALateFileWhoseRowsTheRestatementHas` is expected to fail.

**Since 0.4.0**, [revisions](../output-folders.md#revisions) have replaced the rules on this page.
