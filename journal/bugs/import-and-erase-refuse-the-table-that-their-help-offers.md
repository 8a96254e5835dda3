# `import`, `erase` and `mark` refuse the table that their help offers

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** Each refuses an `iceberg://` path as a URL. So a job on tables can't import its outputs after a restore.
- **Cause:** `PathOptions` is shared with commands that read tables.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/import-and-erase-refuse-the-table-that-their-help-offers.sh), which is expected to fail.
