# SQL merged the sets of two dictionaries

- **Found by:** an independent tester (a model), reading the manual
- **How it showed:** `permacode_union_agg` merged tables that `count` refuses, and Spark's own `bitmap_count` took Roaring's bytes for an array of bits.
- **Cause:** A function sees cells, and the mark is in the file's footer.
- **Fix:** In Spark, `MergedSets` traces each such call's arguments to their files and lookups, and `MergedMarks` refuses marks that don't mix, or any mark under Spark's own functions.
  It follows the paths of a decode, conditionals, scalar subqueries and the functions themselves.
  `WrittenMarks` marks the bitmaps that Spark writes, if their members are verified, and files with no mark are merged with marked ones only on the user's word. Unlike a decode, a merge passes what can't be traced.
- **Test:** `MergeChecks`. `CountChecks` puts the same random questions to sets of strings, `count`, Spark SQL and ClickHouse.
- **Cost:** A job over the footers of each such scan, when the query is planned, so also for `explain`. A `GROUP BY` that keeps two dictionaries apart is refused too, as by `count`.
  Writing bitmaps takes such a job too. Those that 0.5.0's Spark wrote need `assumeSame` or `--assume-same` beside new ones.
- **Second fix:** ClickHouse, Trino, and Spark behind a checkpoint see only cells. Each cell now [names its dictionary](../tags-in-cells.md), and every merge checks that.
  The tests are `OtherEnginesTest.clickHouseDoesNotMergeTwoDictionariesTables`, `PluginTest`, `MergeChecks.setsOfTwoDictionariesAreRefusedBehindACheckpoint` and `BitmapTablesTest.norAreTheirCellsOnceTheMarksAreGone`.
- **What stays:** Where no mark is read, nothing tells apart two histories of one dictionary, or cells that have no tag: those of releases up to 0.6.0, and those that Trino makes of codes.

## What stays, and why

`DictionaryTablesTest.cellsOfTwoHistoriesAreNotMerged` is expected to fail.

For cells with no tag, no fix is possible in a function. Two dictionaries' bitmaps of code 1 are the same bytes as one dictionary's, twice. Refusing to merge such a cell with a tagged one would stop every count over 0.6.0's tables and later ones, and two cells with no tag would still pass.

For two histories, these were weighed and none was built:

| Option | |
|---|---|
| The era in the tag | Every election begins one, so two different eras prove nothing without [the whole list](../marks.md#a-mark-cant-be-short-and-whole). |
| Another tag after each resume that retires codes | It would refuse every count across that day, though the days before the backup are sound. |
| The retired ranges after the tag, and a refusal of any member in them | It would be exact. But it is a new form of cell that 0.7.0's plugins refuse, and ClickHouse's query would have to test each range. |
