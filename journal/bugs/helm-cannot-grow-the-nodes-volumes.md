# Helm can't grow the nodes' volumes

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** Raising `nodes.storage` makes `helm upgrade` fail.
- **Cause:** That size is in a StatefulSet's template of claims, which can't change.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/helm-cannot-grow-the-nodes-volumes.sh), which is expected to fail.
