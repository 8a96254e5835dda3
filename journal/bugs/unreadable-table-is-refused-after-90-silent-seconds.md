# An unreadable table is refused after 90 silent seconds

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** With a JDBC catalog, a table whose metadata has a relative path is refused only after about 90 s, whatever `--timeout` says.
- **Cause:** Iceberg's library tries a failed read of the metadata 20 more times, and the refusal of `LocationFileIO` is not one that ends those tries.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/unreadable-table-is-refused-after-90-silent-seconds.sh), which is expected to fail.
