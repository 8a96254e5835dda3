# A load was confirmed before any node had written it down

**Found by** an independent tester (a model), reading the code. Cases: `crash-after-commit-leaves-no-witness`, `only-voter-loses-its-log-tail`.

**How it showed.** All nodes were killed just after a confirmation, and the logs lost that commit. Its code was given again, though every node had the strings.

**Cause.** `witness` was written after the confirmation, at most once a second.

**Fix.** The leader confirms a load only once a majority of one shard's holders have synced its version (`Receipts`). Staged files can't serve as the evidence: a log that lost only the commit takes them for an aborted load's.

**Test.** `OldCatalogTest.aVersionIsOnTheNodesDisksBeforeItIsConfirmed`.

**Cost.** One more round and two syncs for each load, outside the dictionary's turn; loads that end together share them. Under a new leader, a rerun of a committed id needs that majority too.
