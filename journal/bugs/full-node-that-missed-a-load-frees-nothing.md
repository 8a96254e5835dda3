# A full node that had missed a load freed nothing

- **Found by:** An independent tester (a model), on real nodes.
- **Showed as:** One disk filled before the others. The cluster was doubled and half of that node's shards left, but it never freed their room or caught up, even after a restart.
- **Cause:** `Room` gave up no file while a shard was behind, and the shard was behind until it had room. Files past a missing version were not looked at either.
- **Fix:** A repair that lacks room no longer holds that up. A wasteful file past a missing version, which no merge can shrink, may go too. A majority of other holders still read it back first.
- **Test:** `MovedShardsTest.aFullOneThatHasMissedALoadDoesSoAndCatchesUp`.
- **Cost:** If the shards don't fit even then, the node lacks older strings too, which it had before. They are on a majority of other nodes.
