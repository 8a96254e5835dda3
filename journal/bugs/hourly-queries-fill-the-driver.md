# Queries of one frame ran Spark's driver out of memory

**Found by** an independent tester (a model), reading a fix for [checkpoint-hides-marks](checkpoint-hides-marks.md). It was never released.

**How it showed.** A frame with 8 columns of codes was asked about each of its hours in turn. A driver of 1g died at the 1,154th query.

**Cause.** Each query leaves a note of its files, in case the frame is checkpointed later. Each had its own copy of Hadoop's settings, of 100 KB, and old notes were joined and no longer dropped.

**Fix.** The notes of a column share one copy for each store.

**Test.** `MarkChecks.theNotesOfAColumnsQueriesShareTheirSettings`.

**Cost.** Such footers are read with the settings of the column's first query.
