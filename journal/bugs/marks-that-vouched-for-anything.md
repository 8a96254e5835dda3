# Marks that vouched for codes which they never had

**Found by** those who wrote the checks on marks (models), reading the code.

**How it showed.** In tests of Spark's `decode`, any code passed under the mark of an empty version, and in a file with no statistics. Code 1 of two histories
passed in a file that Spark had written from both.

**Cause.** Size 0 also meant "not known". Spark took the highest code from statistics alone. No mark could vouch for nothing.

**Fix.** `Mark.vouchesUpTo`, which every interface uses. Size 0 is unknown only with no eras, as in the first release. A mark of version 0 with any other size
vouches for no code: that is the mark of codes that share none. Spark reads the column where statistics are missing.

**Test.** `MarkChecks`: `theMarkOfAnEmptyVersionVouchesForNoCode`, `aFileWithoutStatisticsIsHeldAgainstItsMarkToo` and
`codesThatShareNoMarkAreWrittenUnderOneThatVouchesForNone`.

**Cost.** One more read of such a column.

**What is left.** The mark of version 0, which an `encode` gives before any load, has the very text of the first release's, so codes that another program adds under it pass.
Giving it the size 1 was tried, and undone: the fault check holds a mark to its version's true size.
