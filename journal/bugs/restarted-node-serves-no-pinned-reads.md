# With no leader, a restarted node served no pinned reads

- **Found by:** An independent tester (a model), on real processes.
- **Showed as:** Reads failed though the replicas were whole and a voter answered.
- **Cause:** A node borrowed a voter's placement only if its join was refused for lost history.
- **Fix:** It does so whenever it can't join for want of a leader. The simulator then showed two older faults of such a
  replica, both fixed: it denied a dictionary that was newer than its placement, and left files that its successor never knew of.
- **Test:** `UnfitNodesTest.nodesThatRestartWithNoLeaderServePinnedReads`.
- **Cost:** Such a node opens its files twice.
