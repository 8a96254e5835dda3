# Restored disks forgot a hold

**Found by** an independent tester (a model). Case: `restored-disks-forget-a-hold`.

**How it showed.** An import was killed, and the nodes restored. Loads then gave the old system's codes.

**Cause.** Holds were not witnessed.

**Fix.** An import waits until the witness has its hold. A catalog that lacks it stops, and gets it back. With no witness, nodes' milestones stop it.

**Test.** `WitnessMemoryTest.theHoldOfAnImportThatWasKilledComesBackAfterARestore`.

**Cost.** One round for each import. It needs format level 5.
