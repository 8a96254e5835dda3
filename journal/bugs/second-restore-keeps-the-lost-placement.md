# Running nodes kept the placement of a lost history

**Found by** an independent tester (a model), on real processes. Case: `second-restore-keeps-the-lost-placement`.

**How it showed.** The voters' `catalog/` was restored while the other nodes ran on. The lost history had a `resume` of its own, and then a move of replicas. After `resume`, `status` was clean, but every load timed out.
The same followed a restore that lost only a new member. And a node that had a lost dictionary open told of "no such dictionary" for good, once its files were deleted as advised.

**Cause.** A node took only a topology with a higher revision. `resume` adds a fixed leap to that, which the lost history had made too.

**Fix.** A node takes the leader's topology afresh, as at a start, when its own history has been given up or a new leader has a lower revision. Until then it deletes nothing. It closes dictionaries
that the topology lacks. The leap could not be changed, since voters of two releases must apply a command alike. Attempts [repeat their numbers too](writer-commits-over-two-restores.md).

**Test.** `OldCatalogTest.aRunningNodeDropsThePlacementOfALostHistoryThatWasResumedToo`, and the two after it.

**Cost.** One request by each such node. A node of an earlier release still needs a restart.
