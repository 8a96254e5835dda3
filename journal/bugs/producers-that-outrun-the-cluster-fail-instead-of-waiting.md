# Producers that outrun the cluster fail

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** Producers that call `getOrAssignAsync` as fast as it lets them get thousands of `UNAVAILABLE` failures, from a cluster that answers their other calls all the while.
- **Cause:** A call's deadline starts when it is queued, and progress doesn't restart it. The queue takes 256 MiB however slowly it drains.
- **Test:** `StreamStallsTest.aProducerThatOutrunsTheClusterWaits` is expected to fail.
