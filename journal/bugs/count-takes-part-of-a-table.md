# A plain count took part of a table

- **Found by:** The manual's own list of limits.
- **Showed as:** Given one of a table's two files, `count`, `decode` and `bitmap` gave a short answer with status 0.
- **Cause:** Only `--require` and `--made-from` asked for [all of a table's files](made-from-passes-part-of-a-table.md).
- **Fix:** Every reader of tables does.
- **Test:** `BitmapTablesTest.partOfATableDoesNotSumUpItsRows`.
- **Cost:** One more read of each footer that the folders' names don't rule out. A table that is stale, or absent altogether, still takes those options to notice: the reader isn't told where the rows are, or which hours are due.
