# Repairs copy too much

It is open.

- **Found by:** Independent testers (models), on real processes.
- **Shows as:**
  1. In three racks of ten nodes, one dead node makes the cluster copy about six times as many replicas as it held. For 250 nodes the placer gives 11 times.
  2. Four disks are 72% full, and one node dies. The repair fills the rest to 94%, and loads are soon refused. With no repair they go on.
- **Cause:**
  1. A repair and a rebalance are one plan: `Ring.adapt` closes the gap, and `Placer.even` then shifts shards all round the ring.
  2. `Outages.eligible` gives up a dead node whatever room the others have, and `Repair` stops only at the level at which a disk counts as full.
- **Test:** `LargeClusterStallsTest.andWithThreeRacks` and `andBesideOneWhoseReplicasDoNotFit` are expected to fail.
