# A promoted and dropped partition column lost its deletes

- **Found by:** An independent tester (a model), as a crash. The test for it then showed a wrong answer.
- **Showed as:** A partition column was promoted from `int` to `long`, rows of an older file were deleted, and the column was dropped. With a delete file for one data file, as Spark writes, `load` ended with a `ClassCastException`. With delete files for a partition, as Flink writes, it succeeded and loaded the deleted rows.
- **Cause:** Iceberg 1.12 gives such a partition field no type, and reads its values as they were written. The data file had an `Integer`, and the delete file a `Long`.
- **Fix:** `PinnedTable.files` plans with a schema that has the dropped partition columns back, each with its last type.
- **Test:** `TableCodingTest.deletesApplyThoughTheirPartitionColumnWasPromotedAndDropped`, which has the wrong answer. The crash was checked with a table that Spark wrote.
- **Left:** If every schema with the promoted column has been removed from the table's metadata, its type is unknown, and the fix can't work. That was not tried.
- **Cost:** None.
