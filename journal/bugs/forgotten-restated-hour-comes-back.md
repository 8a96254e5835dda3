# A forgotten hour came back at its restated revision

**Found by** an independent tester (a model).

**How it showed.** A retry of the restatement exited with 0.

**Cause.** The hour's revision went with its log, so the new floor was too low.

**Fix.** Such a folder also takes `--overwrite` as an `--out`. A retry that has that option already can't be told from a run that is meant.

**Test.** `FloorsTest.aForgottenHourComesBackOnlyWithOverwrite`.

**Cost.** A field in the log.
