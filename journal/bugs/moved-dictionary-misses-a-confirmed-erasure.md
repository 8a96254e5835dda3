# A first failover left the original open, and its erasure was lost

**Found by** an independent tester (a model).

**How it showed.** A dictionary had no new code since its own last `resume`, as after moving in. Its restore was resumed on the same witness. The original still confirmed an `erase`. The restore's first load then stopped it, and the value decoded for good.

**Cause and fix.** As for [a failback at the same code](failback-leaves-the-restore-open.md).

**Test.** `RivalsTest.aFailoverAtTheCodeOfTheOriginalsLastResumeStopsItAndCanBeUndone`.
