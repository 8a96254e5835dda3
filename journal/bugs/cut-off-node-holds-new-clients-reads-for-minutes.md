# A cut-off node holds new clients' reads

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** A node is cut off from the others but not from clients, and misses a load. New clients' reads wait there for about 3 s for each reader ahead of them: 30 s with 10 readers, and 106 s with 30.
- **Cause:** The node finds out afresh for each read, under one permit, that it can't fetch the version's record. A new client overdraws its budget of second tries with the first, and the node's moving queue restarts its timeout.
- **Test:** `CutOffReadsTest.andOverOneThatTheyCan` is expected to fail.
