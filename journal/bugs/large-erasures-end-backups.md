# Large erasures ended backups

- **Found by:** An independent tester (a model).
- **Showed as:** After 31 erasures of 250,000 values every `backup` failed with "its reply is larger than a message may be".
- **Cause:** `Facts` bounded a page of version records by their shards, and an erasure has none.
- **Fix:** Every page is bounded by `VersionRecord.weight`, which sealing already used. `WorkersCarrier` had the same gap, and now cuts its requests by their bytes.
  A shard that fits no request is copied by the command.
- **Test:** `CatalogTest.largeErasuresAreReadInPagesThatFitAMessage`.
- **Cost:** None.
