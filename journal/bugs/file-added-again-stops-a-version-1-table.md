# A file that is added again stops a table of format version 1

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** After `add_files` has run twice, the load is refused for "one file twice in one commit". Spark refuses the compaction that this advises.
- **Cause:** `PinnedTable` keeps one snapshot for a path, so both entries get one key.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/file-added-again-stops-a-version-1-table.sh), which is expected to fail.
