# A load with no id is taken for a rerun, or a rerun for a new load

Cases: forgotten-outage-undoes-restatement, late-rerun-passes-after-a-sibling-hour-grew, restatement-of-two-loads-passes-for-a-replay, late-rerun-undoes-a-corrected-null,
empty-hour-is-refused-after-a-restated-empty-hour, restated-hour-behind-an-inner-link-is-added, forget-buries-parts-that-are-still-there.

**Found by** an independent tester (a model), reading the code, and by two property tests once they had been made strict.

**Showed as** 600 of 1,150 users after a late rerun, and 1,600 for 1,100 after a restatement, with exit status 0.

| Cause | Fix |
|---|---|
| `forget` left no tombstone for a load that had only listed its files | It leaves one, unless the folder has had those files |
| A file that another job had taken over, or that was renamed, counted as new rows | New rows are those that no manifest or tombstone knows |
| A load with the files of two others passed for their replay | A replay has one load's files |
| A late rerun passed for the replay of a restatement from the same bytes | Not if that has an id |
| All files with no rows have the same bytes | They are known only under their names |
| Only a PATH's own link was kept | So are those below it |
| `forget --id` looked for the other parts only beside the path | It looks from above all partitions |
| The same command for other files stood where a failed hour did, so its `--replace-partitions` left the jobs in between (`OverlapsTest`) | A retry shares a file with the earlier run: by its bytes once those were read, and else by its path |
| A load that added files to an earlier one stood where that did, so an older job could remove them (`SequencesTest`) | It is a new job |
| A rerun that had lost its own manifest to others passed for their command with `--replace-partitions` gained (`SequencesTest`) | Its tombstone refuses it |
| A load with the files that were left of an earlier one, or with those of a load that had an id, passed for its replay, and spared later jobs (`SequencesTest`, seeds 3911 and 7248) | It may be either, so it is refused if there are any |
| The third release's tombstones have no inputs, so a late rerun undid its restatements | A load into a folder so restated is refused if all of its files are older than the tombstone, or if it repeats what is left of that load |

**Test.** `LoadsWithNoIdTest`, `FailedHoursTest`, `LostPartsTest`.

**The two property tests.** `OverlapsTest` first demanded that a restatement remove every job that had ended before that *run* began. 14 of 1,500 seeds broke that, and it is wrong: in seed 117 the run is a replay, and removing
the late file is retry-of-finished-load-deletes-late-file. It was then loosened to take all loads with no id for one job, which hid a real fault (seed 386). It now excuses only the jobs that came after an earlier run of the same id, or
with no id, of the same files. `SequencesTest` is held to `Expectations`, which knows only the commands that succeeded. Its loads may lack `--append`, have empty files, other PATHs, and other jobs' files.

**Cost.** After an upgrade, old files with no `--id` are refused a folder that the third release restated, until they are given one.
A load with no id and `--replace-partitions` is refused where a later job has files, if it repeats a load that had an id or has lost files, or has newer files than the failed run that it may be the retry of.

**No fix** for a load that dies before it has listed its files, and whose folder is then restated. Its retry must be refused, and the next hour's command should not be, but the folder has the same bytes whichever files the dead run
would have found (`TwinsTest`). Listing before the first claim would leave no word at all of a run that dies meanwhile, which is a wrong count in place of a refusal. So the command is refused and leaves word, and the message names the file to delete.

**No fix** either for a rerun from files that were fetched again, in a folder that the third release restated. That release kept nothing of the inputs, so the folder has the same bytes whichever rows the old load had (`TwinsTest`).
The good run is the next export of a table that is replaced each day, with no id. The dictionary can't tell them apart, as that export may have the very same users. Give loads an `--id`, which is known exactly.

**A fault of the model.** In seeds 6326 and 7843 of `SequencesTest` the folder was right. A load with an id went back with `--overwrite`, and `Expectations` left it its old place in the order. So it wanted another job's replay
to remove that file, which would undo a later command. There, no rerun removes such a file now.

**Since 0.4.0**, [revisions](../output-folders.md#revisions) have replaced the rules on this page.
