# A forgotten day took writes before `adopt`

**Found by** an independent tester (a model).

**How it showed.** Its rows were back for good.

**Cause.** A new `--out` was held against the files of earlier manifests above it, and not against their tombstones.

**Fix.** It is held against both, also when it is empty.

**Test.** `AdoptionTest.aForgottenPartitionIsNotFilledAgainBeforeItsFolderIsAdopted`.

**Cost.** A new `--out` lists the manifests of the folders above.
