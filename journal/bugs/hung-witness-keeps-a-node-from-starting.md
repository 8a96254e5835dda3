# A hung witness keeps a node from starting

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** The witness's share hangs, as a hard NFS mount does. A node that starts meanwhile opens no port, and logs nothing.
- **Cause:** `WitnessOption` resolves the folder's real path on the main thread, only to check that it lies outside `--data`.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/hung-witness-keeps-a-node-from-starting.sh), which is expected to fail.
