# A cut Avro file dropped rows for good

- **Found by:** An independent tester (a model).
- **Showed as:** `load` wrote the rows before the cut, with status 0. The target's file stayed short after the source's was put back, even with `--rebuild`.
- **Cause:** Nothing compared a data file's bytes or rows with its manifest's entry. The same held for Avro delete files, whose cut would bring deleted rows back.
- **Fix:** Every data file must have the bytes and rows that its entry gives, in any format. Delete files must have the bytes, and in Avro the rows. The keys of files that were made from Avro change once.
- **Test:** `DamagedTablesTest.aCutAvroFileDropsNoRowAndBringsNoneBack` and `aParquetFileMustHaveTheBytesAndRowsThatItsTableLists`.
- **Cost:** Files that were made from Avro are made again once. A table whose writer listed wrong sizes is refused.
