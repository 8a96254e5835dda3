# `--made-from` skipped a stale table that was counted

- **Found by:** An independent tester (a model).
- **Showed as:** With folders by day of arrival and a column `dt` in the files, `count --require dt=1..1 --made-from` counted rows of a stale table in `dt=2`.
- **Cause:** The check chose tables and outputs by their folders' names, and the count chose rows by the files' own column.
- **Fix:** A range excuses folders only if every table takes its column from a folder.
- **Test:** `BitmapTablesTest.aFoldersNameDoesNotExcuseATableWithItsOwnColumn`.
- **Cost:** With tables made `--by dt`, folders outside the range need fresh tables too.
