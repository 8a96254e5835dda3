# A stalled reader of the log stops the cluster

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** A voter's output goes to a pipe that nobody reads. Once elected, it keeps the lead and answers nothing.
- **Cause:** Log lines are written on the caller's thread, and under the catalog's monitor. Raft's heartbeats need neither, so no other voter stands.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/stalled-log-reader-stops-the-cluster.sh), which is expected to fail. It restarts the only voter, so it shows the blocked log and not the kept lead.
