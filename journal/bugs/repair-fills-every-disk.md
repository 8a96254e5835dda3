# Rebuilding a dead node's replicas filled the other disks

- **Found by:** An independent tester (a model), on real nodes.
- **Showed as:** With four nodes 80% full and one down past `--repair-after`, the others were written to their last byte. Loads were refused, often after the node's return
  too, and at times the catalog had no leader.
- **Cause:** A moving replica was fetched until the disk refused it.
- **Fix:** It stops at a reserve (`Reserve`, `Repair.wouldReachReserve`): the free space below which a node counts as full. A disk that had less than twice that when the moves began
  keeps half of what it had, so [a repair that fits](nearly-full-node-blocks-a-repair-that-fits.md) is still made. Replicas that the node holds already may use all of it.
- **Test:** `MovedShardsTest.lostReplicasThatDoNotFitLeaveRoomForLoads`.
- **Cost:** Shards that don't fit stay a replica short, and `status` names the nodes that lack room.
