# An open snapshot of a lost version failed with `NOT_FOUND`

**Found by** an independent tester (a model), on real processes. Case: `lost-version-is-not-found`.

**How it showed.** After a restore, its reads were told that there was no such version, though putting the newest folders back would have answered them.

**Cause.** The node asked the catalog for that version, and passed the denial on.

**Fix.** It says `HALTED`, as for a version of another history. **Test:** `OldCatalogTest.norIsOneThatWasPinnedBefore`. **Cost:** none.
