# Adding a few nodes freed nothing on full ones

- **Found by:** An independent tester (a model), on real nodes, as what remained of [add-nodes-frees-nothing](half-full-disk-never-repairs.md).
- **Showed as:** Four full nodes freed nothing when a fifth took some of their shards, and a load that would have fitted was refused.
- **Cause:** A file counted as wasteful only if a quarter of it was unused, however full the disk was.
- **Fix:** On a node that needs room, so does a file of which over 1% is released shards (`Compaction.wastefulWhenFull`).
- **Test:** `MovedShardsTest.aFullOneDoesSoWhenOnlyAFewHaveLeft`.
- **Cost:** A full node may rewrite or fetch 100 bytes for each that it frees.
