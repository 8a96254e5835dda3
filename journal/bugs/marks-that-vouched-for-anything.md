# Marks that vouched for codes which they never had

**Found by** those who wrote the checks on marks (models), reading the code.

**How it showed.** In tests of Spark's `decode`, any code passed under the mark of an empty version, and in a file with no statistics. Code 1 of two histories
passed in a file that Spark had written from both.

**Cause.** Size 0 also meant "not known". Spark took the highest code from statistics alone. No mark could vouch for nothing.

**Fix.** `Mark.vouchesUpTo`, which every interface uses. Size 0 is unknown only with no eras, as in the first release. A mark of version 0 with any other size
vouches for no code: that is the mark of an empty dictionary, and of codes that share none. Spark reads the column where statistics are missing.

**Test.** `MarkChecks`: `theMarkOfAnEmptyVersionVouchesForNoCode`, `aFileWithoutStatisticsIsHeldAgainstItsMarkToo` and
`codesThatShareNoMarkAreWrittenUnderOneThatVouchesForNone`.

**Cost.** One more read of such a column. Version 0's mark, and its manifests, say size 1. What earlier releases marked at version 0 is still not checked.
