# A load of a folder's column skipped the checks of rows

- **Found by:** An independent tester (a model).
- **Showed as:** Stray quotes left 1,001 rows of 1,003 with no code, and a file with no header lost its first row.
- **Cause:** No cell becomes a value there, so no check ran. But the same checks judge where rows start and end.
- **Fix:** If none of a file's own columns is read, its rows get those checks, and its first row must have a usual column's name.
- **Test:** `PartitionColumnTest`.
- **Cost:** Such a load of a file with only unusual names in its header needs `--header`.
