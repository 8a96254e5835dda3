# The jar failed the checkpoint of a job that never used it

**Found by** an independent tester (a model), trying the fix that caused it. It was never released.

**How it showed.** Only Spark's driver had the jar, and a checkpoint of a Parquet column `zip_code` failed. With the jar everywhere, the tester's checkpoint of 300 such columns took 22 s in place of 1.4 s.

**Cause.** [The rule that notes a checkpoint's marks](checkpoint-hides-marks.md) had come to be in every session, and ran a job of the jar's classes over the footers.

**Fix.** No job is run until a dictionary has been opened. A checkpoint's note keeps its files' names, and their footers are read when its codes are used. A batch's note keeps none, since they would pile up.
A file whose time is not the one that Spark listed counts as gone. At first it did not, and a file of the same name lent the checkpoint another dictionary's mark (early-checkpoint-takes-a-new-files-mark, found by another tester, a model).
Passing over only files that are newer than the checkpoint was tried first, and missed one that was renamed into place.

**Test.** `UnopenedChecks`. Its last two assertions are expected to fail, for the cost below.

**Cost.** That undoes part of the earlier fix. From before a dictionary was opened, a batch has only its schema's mark, and so has a checkpoint whose files have gone.
