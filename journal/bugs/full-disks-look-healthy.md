# `status` said that loads can commit on full disks

- **Found by:** An independent tester (a model), as a lead.
- **Showed as:** With 200 KB free on every node, a load was refused for want of room, and `status` said "Loads can commit", with no problem. So it did with no room at all, until a load had failed.
- **Cause:** A node counted as unwritable only while a trial of 4 KB failed, and that began only after a failed load. The failed load's own file had given its room back by then.
- **Fix:** A node also counts so, and says why, while it has under 4 KB free, or while it is [full](../../docs/deploying.md#change-the-cluster) and the last load that wrote there did not fit. `/ready` does not follow
  this, since the node still serves reads and smaller loads. A load that is merely too large for disks that are not full changes nothing.
- **Test:** The simulator's `SignalsTest`. `UnfitNodesTest.lostReplicasGoToTheNodesThatHaveRoom` waited for no shard to be degraded, with one disk at 0 bytes. It now waits until exactly that node's shards are.
- **Cost:** `/restartable` gives 503 meanwhile. A user's quota does not show as free space, so there the trial alone decides.
