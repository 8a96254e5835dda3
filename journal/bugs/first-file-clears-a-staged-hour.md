# An hour's first file clears the failure of the whole hour

**Found by** an independent tester (a model), reading the fixes of [failed-hours-of-growing-folders](failed-hours-of-growing-folders.md).

**Showed as** a folder that passed for whole without most of an hour. `load h7/*` had been refused for `_temporary`, and `load h7/part-0.csv` followed while Spark was still writing. It takes loads with no `--id`.

**Cause.** A run made the failure good if it read all that had come out of `_temporary` so far.

**Fix.** It doesn't while the staging folder still holds files, unless the run was given that folder or its parent, and so was told to pass over them (`Errand.readsAllAt`).

**Test.** `FailedHoursTest.theFirstFileOfAnHourThatIsStillStagedDoesNotMakeItGood`.

**Cost.** A retry that avoids a stale `_temporary` with a narrower glob leaves the claim. Remove `_temporary` and run it again, or `forget` the claim.
