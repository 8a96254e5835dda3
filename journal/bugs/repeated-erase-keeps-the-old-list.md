# A repeated erasure kept the old list, and missed a newly retired code

**Found by** an independent tester (a model).

**How it showed.** A value was erased while it was unknown. Then it was loaded and backed up, that load was lost, and its code was retired. The same `erase` exited with 0, named the old version and wrote no list. A restore of the backup decoded the value.

**Cause.** A list's id is its digest, which left out the retired ranges. So the new list passed for the old one.

**Fix.** The digest covers the ranges. A list that a leader writes again must have its id, so the leader tries each prefix of its history's ranges, and writes the list as it first was. A copy that has the erasure from a history with other ranges now marks the list as lost. Before, it wrote one that hit less.

The digests of `ErasedPlaces`, `VersionRecord`, `ImportPlan`, `StagingId` and `Routing` were read for the same gap. Nothing was found that they omit and that changes what they stand for.

**Test.** `LostErasuresTest.aRepeatedErasureReachesTheCodesThatWereRetiredSinceTheFirst` and the one after it. `HistoriesDrill` could not see this, since it erases by code and would seldom restore just that backup. It now checks after each erasure that the witness's lists reach every retired code, and fails at seed 9 of `HistoriesTest` without the fix.
