# A nearly full node was refused replicas that had no other home

**Found by** an independent tester (a model), reading the fix of full-disk-keeps-getting-replicas.

**Showed as** a dead node's replicas never being rebuilt on a node with 5% free, though they fitted many times.

**Cause.** `Mover.plan` began no move to a node that counts as full.

**Fix.** A replica that must move goes there if no other node can take it. **Test:** `UnfitNodesTest.lostReplicasGoToNearlyFullNodesIfNoOtherCanTakeThem`.

**Cost.** If it doesn't fit [beside a reserve](repair-fills-every-disk.md), it waits until some node has room.
