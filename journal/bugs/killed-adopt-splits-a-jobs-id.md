# A killed `adopt` gave one job two ids

**Found by** an independent tester (a model).

**How it showed.** A backfill and a late file, both with no id, shared a partition. `adopt` was killed after that partition, and run again. Restating the backfill then left its old rows in the other partitions, and exited with 0.

**Cause.** A job gets an id of its own if another has the same in some folder. The first try had deleted the late file's manifest, so the second saw no such job.

**Fix.** A job also keeps the id that any log below `DIR` has given it.

**Test.** `AdoptionTest.aJobKeepsOneIdWhereverTheFirstTryIsKilled`.

**Cost.** `adopt` reads those logs.
