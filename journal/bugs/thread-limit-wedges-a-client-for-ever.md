# A limit on threads wedges a client

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** For 10 s a program can start no thread, and one `getOrAssign` throws. Every later one of that `Dictionary` blocks for ever, though `load` works.
- **Cause:** `JoinerLink.enqueue` sets `isGathering` before it starts the sender, and nothing clears it if that fails. `Batcher.add` and `WorkQueue.execute` have the same shape.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/thread-limit-wedges-a-client-for-ever.sh), which is expected to fail.
