# A create within the limits filled the heap

Also empty-dictionaries-fill-the-heap.

**Found by:** an independent tester (a model), reading the code.

**How it showed:** On nodes of 256m, eight empty dictionaries of 65,536 shards, or a few loads into one, stalled the cluster.

**Cause:** Each replica takes heap, and more for each file that it is in. Nothing counted that.

**Fix:** `ShardRoom` refuses the create. Counting every replica at its worst would have refused the 50th small dictionary at 256m, so a dictionary's first 256
replicas on a node count as 1 KiB, and further ones as 32 KiB. It goes by the leader's memory. It does not stop hundreds of busy dictionaries, a smaller node
or a drain from filling a heap.

A first figure of 12 KiB was too low: 12,000 shards ended a node of 256m at the 30th load.

**Test:** `OversizedRequestTest.shardsThatTheNodesHaveNoRoomForAreRefused`.

**Cost:** Many shards on few small nodes are refused. Existing dictionaries are not affected.

**Later:** Each node now names its memory in its answer to the pulse (one skippable field), so a smaller node counts too. A create is also refused before the layouts outgrow the
one message that a joining node is sent, which would have kept every restarted node out for good. That was worked out, not seen. `ShardRoomTest` shows both refusals.
