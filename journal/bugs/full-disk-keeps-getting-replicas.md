# New replicas went to full or dead nodes (also create-places-shards-on-dead-nodes)

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** A new dictionary was placed on a full disk. After a leader's restart it was placed on long-dead nodes, and its loads
  failed.
- **Cause:** The leader knew nothing of free space, and counted silence from its own start.
- **Fix:** A pulse's answer says whether the disk is full. A dictionary is not spread to nodes that are down or full while enough others
  remain, no move to one begins, and a lost replica whose place is on a full node goes to another.
- **Test:** `UnfitNodesTest`.
- **Cost:** A field that earlier releases skip. Such a node gets its share later, by moves.
