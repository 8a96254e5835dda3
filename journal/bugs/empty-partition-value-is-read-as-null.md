# An empty partition value was read as a null

**Found by:** an independent tester (a model).

**How it showed:** pyarrow and Polars write the empty string as the folder `user=`. Its rows got no code, and `bitmap --by` counted them with the nulls.

**Cause:** `Partition` took an empty name for a null.

**Fix:** Only Hive's marker is a null. As a code, an empty name is still none.

**Test:** `MisreadingTest.aPartitionWithAnEmptyNameHoldsTheEmptyString`.

**Cost:** None.
