# After a very large `resume --after`, a node never let a shard go

**Found by** an independent tester (a model), on real processes. Case: `large-resume-overflows-a-wait`.

**How it showed.** `status` showed `long overflow`, and a drained node kept its files.

**Cause.** The wait for another node's check grows with the shard's strings, and counted retired codes as strings.

**Fix.** It leaves them out. **Test:** `MovedShardsTest.retiredCodesKeepNoNodeFromLettingAShardGo`. **Cost:** none.
