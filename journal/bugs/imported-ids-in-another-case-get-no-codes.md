# Imported ids in another case got no codes

- **Found by:** An independent tester (a model).
- **Showed as:** Half of a migrated table's files spelled `userid` as `userId`. Their rows got null codes with status 0, so 1,000 users counted as 500.
- **Cause:** The name mapping was matched exactly, as Spark's Iceberg reader does. Trino and Hive ignore case.
- **Fix:** A file with no field ids is refused if it has a column only in another case than the mapping's, in Parquet, ORC or Avro. The message says to add the spelling to the mapping, after which all engines agree. Reading it regardless would put codes beside what Spark shows as nulls.
- **Test:** `TableFieldsTest.anImportedColumnInAnotherCaseIsRefusedUntilItIsMapped`.
- **Cost:** No manifest tells which files 0.7.0 misread, so every file of a table with a name mapping is made again once.
