# A restore on another witness decodes before its resume

- **Found by** an independent tester (a model).
- **How it showed.** A backup from before an erasure was restored in a cluster with another witness, and decoded the value at once. The manual said that such a copy decodes nothing until its `resume`.
- **Cause.** The leader asked only whether the witness was the cluster's own, and not whether it had ever had the backup's dictionary.
- **Fix.** A restore that begins on a witness which has never had its original is marked there as foreign, and decodes nothing until a `resume`. `status` names it.
- **Wrong tries.** The first had no mark: a restore decoded if some record of its origin had taken loads, or if a `resume` had left a waiver. A leader that died between adopting a witness and writing that waiver left a standby that no retry would pick again. A second tester (a model) then showed that a grown copy or an earlier drill passed for the original, and that a standby which had taken a new witness under 0.7.0 decoded nothing after the upgrade.
- **Test.** `WitnessLeasesTest.aRestoreOnAnotherWitnessDecodesNothingUntilItsResume`, `neitherAGrownCopyNorAnEarlierDrillPassesForTheOriginal` and `norDoesAStandbyThatTookANewWitness`.
- **What is left.** A restore that 0.7.0 made on another witness has no mark, and decodes as it did. So does one that began while its own witness was missing, once that is back, and one whose default witness, on loopback, is deleted and made afresh.
- **Cost.** A backup that is restored in a cluster with a witness of its own needs `resume` before it decodes. Encodes don't.
