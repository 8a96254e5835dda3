# Equality deletes outgrow the memory

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** A table with equality deletes of two million keys, which are 37 MB, can't be loaded with `--memory 1g`. The message doesn't name the deletes.
- **Cause:** `LiveRows` has Iceberg's reader hold all keys that apply to a file on the heap, outside any budget.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/equality-deletes-outgrow-the-memory.sh), which is expected to fail.
