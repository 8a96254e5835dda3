# A node did not use the files of a shard that came back to it

- **Found by:** An independent tester (a model), on real nodes.
- **Showed as:** The voters' catalogs were restored from before a node was added, and then the newest were put back. That node ran on
  meanwhile. It had the only copy of its shards, yet served none of them until it was restarted.
- **Cause:** `Holdings.place` gave a shard that returned an empty holding, and left its slabs among the departed.
- **Fix:** `Holdings.takeBackDeparted`: see [departed-shards-are-lost](departed-shards-are-lost.md).
- **Test:** `MovedShardsTest.aNodeThatRanOnUnderAnOldCatalogServesItsShardsOnceTheNewestIsBack`, which fails without that call.
- **Cost:** None.
