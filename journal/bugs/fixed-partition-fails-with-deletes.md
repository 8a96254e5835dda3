# A partition of fixed bytes failed with deletes

- **Found by:** An independent tester (a model).
- **Showed as:** `load` said that Iceberg's reader had failed, on a file with deletes or in Avro, if the table had identity partitions of the type `fixed`.
- **Cause:** Iceberg's converter leaves such a partition's value in a `ByteBuffer`, and its Parquet writer wants an array.
- **Fix:** `LiveRows.cellOf` converts it.
- **Test:** `TableCodingTest.aFileWithDeletesKeepsItsPartitionOfFixedBytes`.
- **Cost:** None.
