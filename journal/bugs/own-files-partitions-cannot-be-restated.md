# Partitions of `--own-files` could not be restated

- **Found by:** An independent tester (a model).
- **Showed as:** `--revision 2` was refused as emptying a partition that another worker had files for.
- **Cause:** Each part knew only its own folders.
- **Fix:** In a restatement the command first gathers the folders of all.
- **Test:** `OwnFilesTest.aLoadThatReachesNoWorkerIsMissedAndPartitionsCanBeRestated`.
- **Cost:** Each worker lists its input twice in a restatement.
