# SQL counted a malformed cell

**Found by:** an independent tester (a model).

**How it showed:** A cell with the list `1, 10, 10` counted as 3 in Spark, where `count` refuses it.

**Cause:** `CodeSet`, which Trino shares, never called the library's `validate`.

**Fix:** It validates each cell that it reads.

**Test:** `SqlChecks.aCellThatListsACodeTwiceIsRefused`.

**Cost:** One more pass over each cell. It was not timed.
