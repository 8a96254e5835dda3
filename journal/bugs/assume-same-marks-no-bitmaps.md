# Under `assumeSame`, Spark marked no bitmaps

- **Found by:** an independent tester (a model), in [the marking of Spark's bitmaps](sql-merges-two-dictionaries.md). It was never released.
- **How it showed:** A compaction of unmarked and marked bitmaps vouched for no code, and `count` refused it.
- **Cause:** `WrittenMarks` asked for that setting only for integers.
- **Fix:** Sets get the mark of their marked sources on the user's word too, unless those don't mix.
- **Test:** `MergeChecks.setsWithNoMarkAreMergedWithMarkedOnesOnlyOnTheUsersWord`.
- **Cost:** None.
