# A node gave up its copy for one that had rotted under another node's cache

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** In the simulator: a shard's only replica moved, and rotted on its new disk before the old holder let go. After a restart its strings were lost. And a full node deleted its
  ruined file while both other copies had rotted.
- **Cause:** `Departures` took a holder's word, for which nothing is read. `Room` had the holders verify, but through their page caches.
- **Fix:** Both first have the holder read the shard from its disk (`OtherCopies`, `Verify.onDisk`). Rot that this finds is mended from the copy that was kept. A node of the third
  release passes over the new field, and verifies through its cache.
- **Test:** `OtherCopiesTest`.
- **Cost:** Each replica that moves is read once more, on one holder, and its old space is freed that much later.
