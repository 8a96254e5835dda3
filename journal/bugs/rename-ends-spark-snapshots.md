# A rename ended Spark's snapshots

**Found by:** an independent tester (a model).

**How it showed:** The frames of an open snapshot, and of a committed load, failed after a rename.

**Cause:** Each task pinned its version under the old name.

**Fix:** Only the driver's new loads and snapshots check the name. Tasks go by the id. So do an open load's later attempts, which had the same fault, and
workers, unless the caller's credential is limited to some names.

**Test:** `NameChecks.aSnapshotGoesOnAndItsDictionaryDoesNotFollow`, and `SwappedNamesTest.anOpenLoadBeginsItsNextAttemptAfterARename`.

**Cost:** None.
