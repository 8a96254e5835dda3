# An old original passed an erasure after the switch

**Found by:** an independent tester (a model).

**How it showed:** For up to 30 s after a standby was resumed, the held original still answered for "latest". An `erase` there of a value that only the standby had exited with 0 and "not found", and `encode` missed it.

**Cause:** A leader learns of its eviction when its next write to the witness fails, and an idle one writes every 30 s. A held dictionary writes nothing, and neither does an erasure that finds nothing.

**Fix:** Before it answers for "latest" of a held dictionary, or for any erasure, the leader reads its record in the witness. If that has an eviction that no round has judged, it waits for a round, which stops the dictionary. If the record can't be read, it refuses.

| Other options | Why not |
|---|---|
| A whole round for each such request | A round writes the record. Busy readers would keep the standby from writing its eviction there. |
| The read for every dictionary | Each "latest" would wait for the witness, and fail with it. So after a forced takeover, reads are still [stale for a bounded time](../../docs/promises.md#after-a-takeover). |
| The standby waits out 30 s | Every switch would stop loads for that long. |

**Test:** `StandbyTest.aHeldOriginalHasNoLatestVersionOnceItIsTakenOver` and `anErasureThatFindsNothingIsRefusedOnceTheOriginalIsTakenOver`, which both failed before.
