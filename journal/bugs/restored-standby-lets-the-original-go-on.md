# A restored standby let its original give a code again

**Found by** an independent tester (a model).

**How it showed.** A standby took over while the original was down, and confirmed `bob` as 2. Its disks then went back to before its `resume`. The `resume --after 2` that `status` names left it a held restore. The original came back before the second `resume`, and confirmed `eve` as 2.

**Cause.** Other clusters pass over a fresh restore, since it has given no codes. That `resume` gave up the lost entry, and left only a fresh restore's in the record. The eviction in the original's own record counted only if the standby's record could not be read.

**Fix.** Two records tell of a takeover, and now either is enough.

- The standby's record keeps the lost entry until that copy has taken over again (`Standing.isLostTakeover`). The entry has the highest code, the rule and the last erasure, which a `resume` of the original must answer for.
- An eviction counts whenever its cluster's record no longer tells of that takeover. That covers a record that was lost along with the disks, and founded again by `resume --nothing-lost`. The original then stops, though nothing is left to tell it how far the standby came.

**Why the model missed it.** No catalog in `claims.pml` ever goes back, and each of its resumes ends the hold, so no copy there returns to `FRESH`. `fence.pml` has restored disks, but only one cluster. The model still lacks this step, so these two rules have only tests.

**Test.** The first four of `FormerOwnersTest`, with a planted bug for each rule.
