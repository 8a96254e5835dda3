# A standby that is made during an outage of the witness never catches up

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** The witness's folder is away during a cluster's first `restore`. That dictionary is stopped for good, and no other can be restored there.
- **Cause:** With no open dictionary, `Creations.create` takes a missing witness for a lost one.
- **Test:** `WitnessStallsTest.alsoIfItsFirstRestoreMetAnUnmountedWitness` is expected to fail.
