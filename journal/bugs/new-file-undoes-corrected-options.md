# A late run with a new file undoes a correction of its options

Open.

**Found by** an independent tester (a model), reading the fix of [late-run-undoes-corrected-options](late-run-undoes-corrected-options.md).

**Shows as** 101 users for 100, with exit status 0, after `load in`, `load in --null guest`, and a late `load in` once a file with only a header has come. The correction is then refused until it is given `--overwrite`. It takes loads with no `--id`.

**Cause.** A load with a new file is a new job, whose options hold for all of its files. Otherwise one run by hand would stop an hourly job. The folder lets a run in before it has read any row, so a file with none counts too.

**Not fixed.** The good use is the same command on the same files: an hourly job whose newest hour is empty. To refuse only that hour would put the undoing off until the next.

**Meanwhile** change the hourly command along with the correction, or give loads an `--id`. Run the correction again with `--overwrite`.

**Test.** `RestatingTest.aNewFileWithNoRowsDoesNotLetALateRunUndoACorrection`, expected to fail.
