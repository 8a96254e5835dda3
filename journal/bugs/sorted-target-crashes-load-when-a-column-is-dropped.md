# A sorted target crashes a load when its column is dropped

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** The target is sorted by a column that the source then drops. Every load ends with a Java trace, even with `--rebuild`.
- **Cause:** `TargetShape` sets the new schema, and keeps the sort order.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/sorted-target-crashes-load-when-a-column-is-dropped.sh), which is expected to fail.
