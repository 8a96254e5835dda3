# One delete stops a migrated Hive table

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** A table has timestamps with no zone, stored as INT96. Once a row is deleted by a delete file, every load ends in "OffsetDateTime cannot be cast to LocalDateTime".
- **Cause:** In `LiveRows`, Iceberg's generic reader types a cell by the file, and its writer by the table.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/one-delete-stops-a-migrated-hive-table.sh), which is expected to fail.
