# A slow node is behind for as long as small loads come (open)

**Found by:** an independent tester (a model), reading the code.

**How it showed:** With slow syncs on one node, its shards were degraded at every look (`slow-node-stays-behind`), and `/restartable` never said 200
(`slow-node-is-never-restartable`).

**Cause:** Commits do not wait for it, it stages each load as a file of its own, and any gap counts as behind.

**Fix:** Not tried. Overlooking a small gap would also call a shard whole that has only two copies of its last loads. The node should rather skip
staging while it is behind, and repair many loads in one file.

**Test:** `SlowNodesTest.aNodeThatIsOnlyAFewLoadsBehindIsWholeNowAndThen`, which is expected to fail.

**Cost:** None yet.
