# A versioned bucket wore the witness out

**Found by** an independent tester (a model). Case: `versioned-bucket-wears-the-witness-out`.

**How it showed.** Each round left a delete marker, which every later listing had to pass. At 48,000 `create` failed.

**Cause.** A plain delete keeps the versions.

**Fix.** If a delete leaves a marker, the entry's versions are deleted too. A bucket that forbids that needs a rule to expire them: refusing it would stop running clusters. Markers from before stay until such a rule takes them.

**Test.** `S3TrapsTest.aFileThatIsPurgedLeavesAVersionedBucketNothingToList`.

**Cost.** Three more requests after each round, in such a bucket only.
