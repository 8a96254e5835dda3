# A drained node's reused address fails every `erase`

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** A worker, or a node with other credentials, listens where a drained node once did. Every `erase` commits, waits out its timeout, and exits with 3.
- **Cause:** Members are never forgotten. `Erasure.ask` takes any answer but `WRONG_NODE` for that of a node which has yet to erase.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/reused-address-of-a-drained-node-fails-every-erase.sh), which is expected to fail.
