# An `erase` that finds nothing waits for nodes that are down

It is open.

- **Found by:** The project's developers (models).
- **Shows as:** It waits for them, and says that they keep the bytes even if they had purged them.
- **Cause:** It also ends earlier erasures' purges, and the client can't tell what a node that doesn't answer has done.
- **Test:** `VoterStallsTest.anEraseThatFindsNothingWaitsForNoNodeThatHasPurged` is expected to fail.
