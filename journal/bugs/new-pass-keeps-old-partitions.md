# new-pass-keeps-old-partitions

Found by an independent tester (a model), reading the code.

**How it showed.** After a lost executor, a query that was run anew with fewer partitions failed: "Attempting to access a non-existent partition".

**Cause.** `SparkCrew` kept the old pass's higher partitions, and asked for them again.

**Fix.** A read of all partitions replaces all shares.

**Test.** `PoolChecks.aQueryThatIsRunAnewMayHaveFewerPartitions`.

**Cost.** None.
