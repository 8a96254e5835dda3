# Small dictionaries end a node

**Found by:** an independent tester (a model).

**How it showed:** A few dozen tiny dictionaries end a node: each has the default shards and 7 loads of 1,000 short strings. `create` accepts them all, with every node present, and then a node exits with OutOfMemoryError. One of 64m shows it soonest. At 256m it takes about 70 (MEMORY=256m COUNT=100).

**Cause,** from reading the code: ShardRoom counts 1 KiB for each of a dictionary's first 256 replicas on a node, but a replica takes 250 bytes and 800 for each file, and MergePolicy leaves up to 7 files a tier for good.

**Fix:** Once slabs take an eighth of its heap, a node merges even two small files (`MergePolicy.toThin`). That and a stricter `create` were not enough: loads added slabs faster than
merges took them away, and a replaced file stays open for 5 s. So staging also waits, for up to 15 s, while such slabs take another eighth. `create` counts 5 KiB for each replica.

**Test:** [The script](../../verification/known-issues/cases/fixed/small-dictionaries-end-a-node.sh), `ShardRoomTest` and `MergePolicyTest`. In the script, every load into every dictionary that `create` accepts must commit.

**Cost:** `create` refuses sooner, and a crowded node writes more.
