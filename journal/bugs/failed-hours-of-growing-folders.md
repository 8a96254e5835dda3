# Failed hours of globs and growing folders are lost, or undo a restatement

**Found by** an independent tester (a model), reading the fixes of [word-of-a-failure-is-misjudged](word-of-a-failure-is-misjudged.md). All are of loads with no `--id`.

**Showed as** 2,000 of 3,000 users, or 2,500 for 1,500, with exit status 0, and as sound folders that were refused.

| Case | Cause | Fix |
|---|---|---|
| growing-job-retry-undoes-restatement | A retry was held to later restatements only if its job had never finished | It is held to them for each file that the failure had listed and the folder lacks (`Arrears`) |
| glob-retry-with-one-more-file-undoes-restatement | A failure was known by its whole command, and a glob's changes with each file | It is known by its files too, where a restatement has followed |
| early-glob-on-spark-hour-is-dropped | Data was awaited in `_temporary` | It is awaited beside that |
| hidden-landing-folder-clears-failed-hour | A PATH with a hidden name seemed to hold no files | Only names below a PATH hide anything |
| refused-growing-job-leaves-no-word | A run that was refused for an expired day's bytes left no word of its new hours | It leaves word of just those |
| empty-night-and-forget-stop-the-job-for-good | A forgotten failure that had listed nothing stopped its command for any files, and no run left word | It stops only runs into folders that were restated since, and those leave word |
| retry-after-a-download-never-clears-its-failure | The names that `aws s3 cp` and `gsutil` give a file while they fetch it passed for other files | They are refused as still arriving, and stand for the name to come |

**Test.** `FailedHoursTest`, `LoadsWithNoIdTest`.

Two tests' expectations changed. `SequencesTest` wanted no claim after any refusal. Where new rows came with withdrawn ones it now demands one, removes it, and checks the rest as before.
`aSecondFailureDoesNotStandWhereTheFirstDid` had settled for a refusal, and now wants the right rows.

**Cost.** A late retry of a load that had listed nothing, in a folder restated since, leaves word that takes `forget`, since it may be the next hour. Files that failed, and whose folder was restated, need an `--id` under any PATHs.
A name like `a.csv.1A2B3C4D` is refused even with `--format`. About 8% of the AWS command's names have no capital letter, and are taken for a date or a digest: a load that meets only such a file still needs `forget`.
