# A slow node counted as behind for as long as small loads came (also slow-node-is-never-restartable)

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** With slow syncs on one node, its shards were degraded at every look, and `/restartable` never said 200.
- **Cause:** Commits do not wait for it, so it never has the head, and any gap counted as behind. Worse, it began no repair while it was staging any committed load,
  which was always, so one load that it had missed kept it where it was.
- **Fix:** A repair waits only for the copy of the very load that a shard lacks (`Replica.awaitsItsCopy`).
  A replica that has trailed for 10 s, and has every version older than that, counts as whole while it and the loads keep moving (`Lag`). It must have reached a head that this
  process was told of, and have no damage, so all that it lacks was committed by a majority without it. That is as safe as the moment after any commit. Making commits wait for it
  would have slowed every load, and left it whole only for instants.
- **Test:** `SlowNodesTest.aNodeThatIsOnlyAFewLoadsBehindIsWholeNowAndThen`.
- **Cost:** On such a node, a disk that hangs shows 5 s later. While another node restarts, commits wait for the slow one.
