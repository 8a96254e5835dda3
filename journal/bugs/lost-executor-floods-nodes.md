# lost-executor-floods-nodes, parallel-loads-flood-nodes, cancelled-query-breaks-loaded-frame

Found by an independent tester (a model), reading the code.

**How it showed.** A load of many partitions failed with "more pieces than a node has memory for" after one lost executor, or beside four other loads.

**Cause.** Each partition of a lost pool was sent as a run of its own, and a node keeps a record of each run for each shard. A new pool closed those
of loads that had not yet delivered.

**Fix.** More than 16 partitions that are read again share new pools, three times at most, so that steady failures still end. A pool that must give
way sends its strings early instead of closing. One in which a task has failed takes no more tasks. A task that is killed while it reads spilt codes
closes their file for all, so the others now fall back on lookups.

**Test.** `PoolChecks`: `manyPartitionsThatAreReadAgainShareAPool`, `aLoadKeepsItsPoolWhileOthersBegin` and
`aTaskThatIsKilledAmongTheKeptCodesFailsNoOther`.

**Cost.** One more short job after such a loss. A load that loses its shared pools four times in one pass still sends a run for each partition.
