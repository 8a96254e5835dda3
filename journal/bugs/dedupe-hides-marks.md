# dedupe-hides-marks

Found by an independent tester (a model), reading the code.

**How it showed.** After `dropDuplicates` or `rollup`, or with the V2 Parquet reader, Spark decoded another dictionary's codes and loaded codes as
values.

**Cause.** `Provenance` followed neither aggregates nor `Expand`, and knew only V1 scans.

**Fix.** `Sources` follows aggregates through their stages, `Expand`, windows, arrays and functions such as `nvl`, and `Footers` reads V2 scans. It
stays a list of what passes cells on: following every expression would refuse keys that are worked out from codes, and `decode` has no way past a
refusal.

**Test.** `MarkChecks.marksAreFollowedThroughWhatPicksCells`.

**Cost.** None.
