# `status` forgets a due purge after an election

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** A node is down during an erasure, and keeps the value's bytes. `status` shows that purge as due only until the next election.
- **Cause:** `StatusReport` charges a down node only with deadlines after it fell silent, and a new leader dates that from its own start.
- **Test:** `RepairStallsTest.aNewLeaderKnowsOfAPurgeThatADownNodeOwes` is expected to fail.
