# 0.5.0's `backup` is refused after an `alter` or `erase`

**Found by:** an independent tester (a model).

**How it showed:** After `permacode upgrade`, once `alter --as uuid` had found a stray, every `backup` of that dictionary by 0.5.0 failed with "A rule has format version 5". Any `erase` does the same.
[A client should work with the next release's nodes](../../docs/operations.md#upgrading).

**Cause:** `Facts.records` sends the rules as they are stored. Locked strays and the time of the last erasure are of format 5, and the request doesn't say which formats its sender reads.

**Open:** No fix has been tried. The request could name a format. But a backup without the time of the last erasure may be taken for one from before it. Meanwhile, upgrade backup jobs first.

**Test:** `ErasedIdsTest.aBackupOfTheEarlierReleaseCanReadTheRulesAfterAnErasure`, which is expected to fail. It does not cover `alter`.
