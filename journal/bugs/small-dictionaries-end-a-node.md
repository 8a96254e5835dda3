# Small dictionaries end a node

**Found by:** an independent tester (a model).

**How it showed:** A few dozen tiny dictionaries end a node: each has the default shards and 7 loads of 1,000 short strings. `create` accepts them all, with every node present, and then a node exits with OutOfMemoryError. One of 64m shows it soonest. At 256m it takes about 70 (MEMORY=256m COUNT=100).

**Cause,** from reading the code: ShardRoom counts 1 KiB for each of a dictionary's first 256 replicas on a node, but a replica takes 250 bytes and 800 for each file, and MergePolicy leaves up to 7 files a tier for good.

**Fix:** None yet.

**Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/small-dictionaries-end-a-node.sh), and expects the fault.
