# With one or two replicas, a full node kept the shards that had left it

- **Found by:** A developer (a model), as what remained of [add-nodes-frees-nothing](half-full-disk-never-repairs.md).
- **Showed as:** The node had half of its shards and all of its bytes.
- **Cause:** It had no room to rewrite the file, and may delete one first only if a majority remains without it.
- **Fix:** It names the file's shards in its answer to the pulse. The leader moves them to nodes with room (`Evacuation`), the file goes, and they move back. No shard is ever a copy
  short. This is done for one node of a dictionary at a time, and begun only if all of the shards fit.
- **Test:** `MovedShardsTest.aFullOneDoesSoWithFewerThanThree`.
- **Cost:** Those shards are copied twice. One skippable field in the answer to a pulse.
