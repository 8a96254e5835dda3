# A merge failed if all of its shards left meanwhile

**Found by** a model, reading the code. Reproduced in a unit test.

**How it showed.** The merge read from files that had been closed, and failed. No string was at risk.

**Cause.** Deleted files stayed open for readers, but a merge did not count as one.

**Fix.** They stay open while a merge has claimed them. **Test:** `BusyFilesTest.aMergeOutlivesItsShards`. **Cost:** their room is free only once it ends.
