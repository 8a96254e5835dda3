# Restored voters gave codes again

**Found by** an independent tester (a model), reading the code. Cases: `restored-cluster-gives-codes-again`, `two-restored-voters-lose-a-version`, `printed-give-up-loses-a-version`, `former-only-voter-leads-alone`, `late-witness-is-not-awaited`.

**How it showed.** Most voters were restored with `cp -a`, and no running node remembered more. A load got a confirmed code for another string.

**Cause.** Nothing told a copy from its original.

**Fix.** Each log names the time of birth of its own file, which is new at every start, and stays marked as a copy until it has caught up. If the logs that are copies or missing are a majority, every election includes a voter that knows so, and the leader's first entry closes every dictionary. A leader is elected all the same, so that nodes testify and `resume` can make its checks. Inodes and ctime are not used: they change without a restore. Restores that don't show are [still open](restored-snapshot-gives-codes-again.md).

**Test.** `LimitsTest`, `CopyStorm` in `StrangersTest`, and the node's `LostHistoryTest.copiesOfEveryFolderStopLoadsThoughNobodyRemembersMore`. `CopyStorm` checks that just a majority of copies is doubted; `LogStorm` that a minority never is. The older tests of witnesses, and the fault check's, now link the log instead of copying it, so that they still test the witnesses. `ReturningDisksTest` took an image that could lack the log altogether.

**Cost.** A whole cluster whose files were copied needs `resume --nothing-lost`, which adds an empty version to each dictionary. Fields in the log's first page, which earlier releases pass over.
