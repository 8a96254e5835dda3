# A pattern for folders took files too

**Found by** an independent tester (a model).

**How it showed.** `'day/*/'` loaded `day/rejected.csv` beside the hours, which a shell's `day/*/` leaves out. The count was too high, with exit status 0.

**Cause.** A PATH became a `Location`, which has no last slash, before it was expanded.

**Fix.** `Selection.spelled` takes the slash from the PATH's text, and `Glob` then passes over files. With `--own-files` the slash goes to the workers in the PATH.

**Test.** `PatternsTest.aLastSlashLeavesOutTheFiles`, on a disk and in S3, and `OwnFilesTest.aPatternThatEndsInASlashTakesOnlyFolders`.
