# With one or two replicas, a full node keeps the shards that have left it (open)

- **Found by:** A developer (a model), as what remains of [add-nodes-frees-nothing](half-full-disk-never-repairs.md).
- **Steps:** On four nodes, load some megabytes for each node into a dictionary with one or two replicas. Fill a node's disk. Add four nodes,
  and wait for the moves to end.
- **Shows as:** The node has half of its shards and all of its bytes, so its disk stays full. Nothing is lost.
- **Cause:** Shards share a file, and `Compaction.claim` needs room for what stays before the old file goes. The other way,
  `Room.dropAWastefulFile`, deletes first and fetches again, and so runs only if a majority remains without this node.
- **Meanwhile:** Free a little more space than the shards that stay take, or drain the node.
- **Fix to try:** Have the leader move the file's remaining shards to nodes with room. The file then goes whole, and no shard is ever a copy short.
- **Test:** `MovedShardsTest.aFullOneDoesSoWithFewerThanThree`, expected to fail. Three replicas pass, and so does one with room to rewrite.
