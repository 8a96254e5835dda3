# A hung disk held every load while the cluster rebalanced

- **Found by:** An independent tester (a model), on real processes.
- **Showed as:** A load took 107 s in place of 3 s.
- **Cause:** Any change of the topology began a new round of staging, with fresh timers, so the server never got its strike.
- **Fix:** A round ends only if its dictionary's holders or the members change. A node whose last pass can't end reports the shards that it
  has yet to build.
- **Test:** `StalledServerTest.aChangeToAnotherDictionaryLeavesItsTimeRunning`.
- **Cost:** None.
