# A drain handed the only replica to a spoilt copy

- **Found by:** An independent tester (a model).
- **Showed as:** With one replica, the new holder's disk flipped a bit of each copy. `status` showed no replicas on the drained node, and once that was stopped the strings could not be read.
- **Cause:** For speed, a repaired, moved or restored file counted before it was read from the disk.
- **Fix:** `RepairFile.publish` reads it back before it gets its name. Having the mover ask for a reading instead would have left repairs and restores as they were.
  The drain now waits until a copy is sound, so the tester's script was run with a new step: it expects the replicas to stay, and then mends the disk.
  `verify` no longer counts it as a problem that a node with no shards has just stopped.
- **Test:** `SpoiltCopyTest`, with the two checks that 575c60d4 had dropped. Its device now spoils a file at the first operation after the sync, which used to be the rename; one test keeps the rename.
- **Cost:** Copying is slower, by up to half on a disk that is the bottleneck ([the earlier figures](../catching-up.md#reading-back-later)). It was not timed again.
