# `replace` ends a following `export`

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** The dictionary is replaced by its grown copy during a round of `export --follow`, which ends with "It was dropped". The table then misses later erasures until the command is started again.
- **Cause:** `ExportView` reads a snapshot of the old dictionary, and `Follower` takes its `NOT_FOUND` for a refusal.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/replace-ends-a-following-export.sh), which is expected to fail.
