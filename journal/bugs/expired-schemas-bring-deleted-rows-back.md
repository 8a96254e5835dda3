# Expired schemas brought deleted rows back

- **Found by:** An independent tester (a model).
- **Showed as:** A partition column was promoted, rows were deleted, the column was dropped, and an expiry removed the old schemas. `load` took the deleted rows.
- **Cause:** With no type for the column, a data file's `int` did not equal a delete file's `long`, so the deletes applied to nothing.
- **Fix:** The type is taken from the manifests' own schemas, and the widest wins. A refusal was the first idea, but its only way on was a compaction by Iceberg's reader, which has the same fault and would make it permanent.
- **Test:** `TableFieldsTest.deletesApplyThoughTheSchemasOfTheirPartitionsHaveExpired`.
- **Cost:** Such a table's manifests are opened once more.
