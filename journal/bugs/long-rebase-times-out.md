# A load timed out while its rebase advanced

- **Found by:** A developer (a model), in the simulator.
- **Showed as:** "The load made no progress", when a slow disk needed longer than `--timeout` to compare it with a rival.
- **Cause:** The leader heard of a rebase only when it ended.
- **Fix:** Nodes count each rebase's reads and finished shards, and tell the leader with their health. A try that fails counts for nothing. Loads in line count the steps of those ahead.
- **Test:** `SlowDisksTest.aRebaseThatAdvancesMayOutlastTheTimeout`. `WritersTimeoutTest` still gives up on one that nobody answers.
