# A lookup in Spark SQL misread its argument

**Found by:** an independent tester (a model).

**How it showed:** Inside `permacode_encode`, `spark_partition_id()` was always 0, so 75 rows of 100 got another user's code. `rand()` threw.

**Cause:** The projection of the argument was never told its partition.

**Fix:** `Rows` initialises it.

**Test:** `SqlChecks.aLookupsArgumentKnowsItsPartition`.

**Cost:** None.
