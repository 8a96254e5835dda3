# Spark's `also` dropped rows after a lost executor

**Found by:** an independent tester (a model).

**How it showed:** An executor died during a load of two columns, behind a shuffle by a random salt. The load was confirmed, and 378 of the second column's 4,000 values had no code.

**Cause:** Other columns are read from the first one's cache. Spark made the lost partitions again from a new deal, beside cached ones of the old. Only the frame that is returned checked for that.

**Fix:** Every read of the cache holds each partition against what was loaded (`LoadedPartition`).

**Test:** `FaultChecks.anotherColumnIsNotLoadedFromCachedRowsThatCameBackChanged`.

**Cost:** Such a load fails, commits nothing, and must be run again.
