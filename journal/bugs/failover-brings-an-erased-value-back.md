# A failover brought an erased value back

**Found by:** an independent tester (a model).

**How it showed:** A value was loaded and erased after the last backup, and the main region was lost. The recipe said to load the lost hours again, which brought the value back under a new code. Nothing warned of it.

**Cause:** By design [an erasure's list](../erasure-lists.md) hits no code that is given later. The value's old code was retired, so the copy had nothing to erase.

**Fix:** [The recipe](../../docs/copies.md#if-the-main-region-is-lost) has a step to repeat the erasures, and each `resume` that retires codes says so. It does not look for a list first, since a lost witness leaves none. The value still comes back until that step.

**Test:** `HistoryTest.aCommandThatHasSeenMoreRefusesARestoredCluster`.
