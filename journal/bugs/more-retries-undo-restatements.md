# More retries of failed jobs undo their restatements

**Found by** independent testers (models), reading [fixes-for-failed-hours-went-wrong](fixes-for-failed-hours-went-wrong.md). The first case was a suspicion that had been seen once. That fix caused the second. None of the failed jobs had an `--id`.

**Showed as** withdrawn rows that came back, or 100 of 1,100 users, with exit status 0. The last case only refused a sound folder.

| Case | Cause | Fix |
|---|---|---|
| A retry from files that were fetched again to another folder | A load that had read nothing was known only by its paths | A retry that only adds is known by its *shape* too, a digest of all of its files' names and sizes. That counts for nothing if a job in the folder has the same one, as each export of some tables does |
| retry-of-killed-load-deletes-larger-restatement, retry-of-failed-load-deletes-restatement-that-kept-its-files | A job that had all of a restatement's listed files, and more, left no trace of it, as a tombstone of those paths would stop the next export | It records that one as outgrown, by its files' sizes and times, and by its shape. The shape refuses only the same bytes |
| retry-undoes-no-id-restatement-that-dropped-a-file | A restatement whose files the retry made again counted only if it had an id | Any finished one counts |
| retry-of-failed-encode-undoes-restatement | An `encode` or `mark` that had not named its files got no tombstone | It gets one as a load does, and from `forget` if a restatement has followed |
| killed-glob-blocks-readers-for-good | Only the same words cleared a killed run's claim, and a glob's change each hour | A later run of that command and dictionary clears it if it has all of the listed files, unless the killed one was to replace any |

**Test.** `FailedHoursTest`: `aRetryFromAnotherFolderDoesNotUndoARestatement` and those after it. `RestatingTest`: `aFailedEncodeCannotUndoOneThatAddedToItsFiles` and `norOneThatRestatedIt`.

**Cost.** New files with exactly the names and sizes of a failed load that was restated need an `--id` to be added. Each manifest and claim has one more digest.

**Open**, with a test in `RestatingTest` that is expected to fail. A retry from another folder with `--replace-partitions` undoes the restatement. Holding it to the shape was tried and undone: every later export of the failed night's size was refused, and readers kept the old rows (usual-size-is-refused-for-good).
The failed run had read no bytes, so nothing tells the two apart. Nor is a retry known whose names or sizes have changed.

A failed `encode` whose glob has gained a file has [its own page](encode-glob-retry-undoes-restatement.md).

**Two more regressions** came from the tombstone that a retry left for a staged hour. It refused late files for a restated day (retried-staged-hour-stops-late-files), and now goes only by the times of the files in the staged places.
It took a restating job's own retry for a restatement (own-retry-counts-as-a-restatement), so such a retry leaves none for staged files alone. `FailedHoursTest` has both.

**`SequencesTest`** had deleted a refused load's claim unseen if any of its files was empty or came from another PATH. Without that allowance 3 of 400 seeds failed. In two, a file of no bytes left word, which it no longer does.
In the third, known rows came from another PATH under another name, and so are other rows by the manual. The test now checks which files the claim lists. It must have each file whose rows never had that PATH or name, and none that is empty or whose rows always had one of them.

**Since 0.4.0**, [revisions](../output-folders.md#revisions) have replaced the rules on this page.
