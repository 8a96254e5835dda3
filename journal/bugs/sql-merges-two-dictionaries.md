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
- **What stays:** ClickHouse runs none of our code, and Trino gives a function only cells. Portable Roaring has no field for a mark, so the set of code 1 is the same bytes in every dictionary.
  `OtherEnginesTest.clickHouseDoesNotMergeTwoDictionariesTables` is expected to fail.
- **Open:** Sets off those paths, as in Delta or behind a checkpoint, pass. To refuse them would refuse every such table, since `vouch` takes no sets. `MergeChecks.setsOfTwoDictionariesAreRefusedBehindACheckpoint` is expected to fail.
