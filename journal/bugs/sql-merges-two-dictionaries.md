# SQL merged the sets of two dictionaries

- **Found by:** an independent tester (a model), reading the manual
- **How it showed:** `permacode_union_agg` merged tables that `count` refuses, and Spark's own `bitmap_count` took Roaring's bytes for an array of bits.
- **Cause:** A function sees cells, and the mark is in the file's footer.
- **Fix:** In Spark, `MergedSets` traces each such call's arguments to their files and lookups, and `MergedMarks` refuses marks that don't mix, or any mark under Spark's own functions.
  It follows the paths of a decode, conditionals, scalar subqueries and the functions themselves. Unlike a decode it passes what it can't trace, since the bitmaps that Spark writes have no mark.
- **Test:** `MergeChecks`. `CountChecks` puts the same random questions to sets of strings, `count`, Spark SQL and ClickHouse.
- **Cost:** A job over the footers of each such scan, when the query is planned, so also for `explain`. A `GROUP BY` that keeps two dictionaries apart is refused too, as by `count`.
- **What stays:** ClickHouse runs none of our code, and Trino gives a function only cells. Portable Roaring has no field for a mark, so the set of code 1 is the same bytes in every dictionary.
  `OtherEnginesTest.clickHouseDoesNotMergeTwoDictionariesTables` is expected to fail.
- **Open, and not yet tried:** Spark could mark the bitmaps that it writes (`MergeChecks.soAreThoseThatSparkHasWritten` is expected to fail). Sets off those paths, as in Delta, pass too.
