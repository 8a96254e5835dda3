# What a shard left on a node was deleted, or never used (also moved-shard-is-stranded-by-a-restore)

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** A file that could not be read was deleted although it might hold the only copy of a shard that had left. A shard that was
  placed on the node again started empty. After a restored catalog forgot a move, the shard's holders never asked the node that had it.
- **Cause:** `Holdings` judged such a file by the placed shards alone, and nothing read departed slabs.
- **Fix:** While a file can't be read, every shard that is not placed here counts as departed until a holder proves it. A shard that returns
  takes its slabs back. A repair that has been stuck for 5 s asks every node for merged slabs, and checks them against the catalog's digests
  as always.
- **A gap,** suspected from the code and then reproduced in the simulator: staged slabs hold no codes, so they were not offered. Their node kept and named
  them, but the shard could not be read until an operator had copied them. A node that finds all of a departed shard's holders behind now takes its
  slabs through the catalog, apart from its own shards (`Holdings.retrace`), and offers them too. It stops at the catalog's head: a tester (a model) once saw a lost
  version pass for confirmed otherwise, which held up the node's own repairs for a moment.
  `MovedShardsTest.aShardThatHasLeftMakesNoLostVersionTheTargetOfARepair` shows that.
- **Test:** `OnlyCopyTest`: `aFileThatCannotBeReadOutlastsTheShardsThatHaveLeft`, `aShardThatComesBackHasWhatItLeft`,
  `aShardThatHasLeftStillServesARepair`. `MovedShardsTest.aShardThatHasLeftServesARepairBeforeItsFilesAreMerged`.
- **Cost:** A stuck repair asks every node once in 5 s.
