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
