# Adding a few nodes frees nothing on full ones (open)

- **Found by:** An independent tester (a model), on real nodes, as what remains of [add-nodes-frees-nothing](half-full-disk-never-repairs.md).
- **Steps:** On four nodes, load two million strings into 40 shards with three replicas. Leave each disk 5% of its use free, so that a load of
  300,000 is refused. Add a fifth node, wait for the moves to end, and load again.
- **Shows as:** The old nodes free nothing, and the load is still refused, though it would fit. `status` shows no problem. Nothing is lost.
- **Cause:** `MergePolicy.isWasteful` needs a quarter of a file, and 256 KiB more, to be unused, however full the disk is. Below that, neither
  `Compaction.claim` nor `Ballast.dropWasteful` takes the file.
- **Meanwhile:** Add well over a third as many nodes again, or enlarge the disks.
- **Fix to try:** While `Replicas.needsRoom`, count as wasteful any file that holds a released shard. Wait for the moves to end, or one file
  would be fetched again for each shard that leaves.
- **Test:** `MovedShardsTest.aFullOneDoesSoWhenOnlyAFewHaveLeft`, expected to fail. Doubling the nodes passes.
