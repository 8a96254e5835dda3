# An added column of imported files stayed null

- **Found by:** An independent tester (a model).
- **Showed as:** An imported file had a column that its table gained only later. The source then showed its values, and the target kept nulls, if a delete file applied to that file.
- **Cause:** A copy of live rows has only the columns of that day's schema and name mapping, and its key named neither.
- **Fix:** In a table with a name mapping, the key of a copy has a digest of the mapping and of the highest field id. So does the summary by which a run skips the comparison.
- **Test:** `TableFieldsTest.aCopyOfLiveRowsGainsAColumnThatItsFileAlwaysHad`.
- **Cost:** In such a table, adding or renaming a column makes the copies again. Plain Parquet files stay.
