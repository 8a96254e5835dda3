# Spark merged two dictionaries' codes behind a WITH table or a window

- **Found by:** an independent tester (a model)
- **How it showed:** 200 ids of two dictionaries were counted as 100, if they passed a `WITH` table that has `rand()` and is read twice, or a window's `last`.
- **Cause:** The check runs before Spark puts such a table in its place, so the trace ended at a leaf. It had no step into a window's function either. A path that breaks passes this check.
- **Fix:** The trace goes from a reader to its table, also from inside a subquery, which Spark optimises by itself. It goes into a window's `first`, `last`, `min` and `max`, so those now verify codes, as the manual says, and a running union is written with a mark. Behind `lag`, `lead`, `nth_value`, `max_by`, `min_by` and `mode` it finds marks, and verifies nothing.
- **Test:** `MergeChecks.codesAreTracedThroughAWithTableAndAWindow` and `aRunningUnionOfVerifiedSetsIsWrittenWithAMark`. Both failed on 0.7.0's jar.
- **Cost:** Such queries now read their files' footers when they are planned.

Putting the tables in their places early would have been shorter. But later rules could then change the copies in different ways, and they would draw different rows.

A second tester (a model) found that the default of `lag` and `lead` was not followed. It now is.
