# On very slow disks, a committed load was not confirmed

- **Found by:** `SlowDisksTest.aRebaseThatAdvancesMayOutlastTheTimeout`, on seed 18. It failed on 1 of 40 seeds, and on none of 40 in 0.6.0, where that cluster had no witness.
- **Showed as:** `commit` failed with "The load has ended" and an unknown outcome, 41 s after the load had committed. The leader said that it couldn't reach most of its voters.
- **Cause:** The leader notes in the catalog what the witness has, and only then tells of a version. After 5 s it proposed the same note again. A voter answers once all that it was sent is synced, and is given at most 8 s. With syncs of 8 to 10 s there was always a newer note to sync, so no answer came in time.
- **Fix:** `WitnessKeeper` waits for the note that is under way before it proposes another.
- **Test:** `SlowNodesTest.aLoadIsConfirmedThoughTheFollowersSyncsTurnVerySlowAtItsCommit`.
- **Left:** A steady stream of other commands can starve a log whose syncs take over 8 s in the same way. If the leader's syncs take 9 s too, it lost the lead in 2 of 20 seeds, and the writer's 20 s ran out during the election. The writer still [resends until its timeout](resend-outlives-its-commit.md). In the two seeds that were traced, 1 and 18, that is what makes the first test's commit long: the load commits 4 to 5 s after the call.
