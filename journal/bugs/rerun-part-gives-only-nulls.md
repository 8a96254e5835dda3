# Nulls for values that have codes

Cases: rerun-part-gives-only-nulls, mark-vouches-for-missing-codes.

**Found by** an independent tester (a model), reading the code.

**Showed as** 1,000 nulls in 1,000 rows from a part that was run again on the wrong column, and a marked table that counted 600 of 1,000 users.

**Cause.** A part can't be held to the load's share of invalid rows without the load's size. `mark` passed over nulls.

**Fix.** A part of a committed load may exceed the share only if its `--out` has its earlier run, with the same input.
Keeping the load's rows in the version's record was tried, and would cover the Java client's parts too. A stored field needs a new format level, so it was left. `mark` refuses a null beside a value that has a code.

**Test.** `RestatingTest`.

**Cost.** A part that rightly exceeded the share is refused another `--out`, and must use `encode`. A part of the Java client's is still not checked.

**Still open.** Nor is a part that is run again with no `--out`. A test in `RestatingTest` shows it, and is expected to fail.
