# One table vouched for two equal folders

- **Found by:** An independent tester (a model).
- **Showed as:** `count --made-from` passed although a day had no table, if another day's files had the same names and bytes.
- **Cause:** Outputs went by a set of digests, so that they could move.
- **Fix:** An output goes by its digest and the `key=value` folders that end its path. Outputs that are still equal each need a listing of their own.
- **Test:** `BitmapTablesTest.equalFoldersEachNeedATable`.
- **Cost:** An output that moves must keep those folders' names.
