# A called-off move kept an erased value

- **Found by:** An independent tester (a model).
- **Showed as:** A move was called off while its copy was unfinished, and a value of that shard was erased. The node then published the copy and kept it, while `erase` exited with 0. Seed 7103240 at 78d2137f showed it too.
- **Cause:** A node fetched erasures for its placed shards and those in finished files. This shard was neither.
- **Fix:** It fetches them for every shard that it has had since it started, or has found in a file (`Holdings.shardsEverHere`). It reports the bytes gone only once every file that was begun before the erasure has ended (`OpenWriters`).
  Waiting for all unfinished files would never end under steady loads.
- **Test:** `ErasingTest.aCopyOfAShardThatLeftBeforeTheErasureCountsWhileItIsUnfinished`.
- **Cost:** `erase` waits for a merge that is under way.
