# `--made-from` passed part of a table

- **Found by:** An independent tester (a model).
- **Showed as:** Given only `bitmaps-00000.parquet` of a table of over 16 MB, `count --made-from` gave a count that was 43% short.
- **Cause:** Each file's footer listed all that the table sums up, and nothing said how many files the table has.
- **Fix:** The footer says which file of how many it is, and `--made-from` and `--require` need them all. At first only the former did, and a second tester got the same short count with the latter. The manifest would not do, since a copy of `*.parquet` has none.
- **Test:** `BitmapTablesTest.partOfATableDoesNotSumUpItsRows`.
- **Cost:** One more read of each footer. With neither option, `count` still counts whatever files it is given.
