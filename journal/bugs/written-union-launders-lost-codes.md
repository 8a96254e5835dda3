# written-union-launders-lost-codes, appended-output-gets-the-tables-mark, cached-union-is-refused

Found by an independent tester (a model), reading the code.

**How it showed.** Spark wrote a table with a lost hour, united with a new hour, under the new hour's mark, and 20 users were counted as 30. The
command's output got the mark of the table that it was added to, so a sound table was refused and another dictionary's codes were decoded. A union that
was cached got its first part's mark, and was refused.

**Cause.** The rule that chooses a written file's mark saw only the metadata of a logical plan's leaves: not the footers of the files, nor the plan behind
a cache. Where marks did not mix it left Spark's choice.

**Fix.** It follows caches, and reads the footers of the files that may be scanned (`Scan.possibleFiles`). The written mark vouches for no more than those
did (`Marks.sharedBy`). If they don't mix, it is the latest that mixes with all. If a file has codes beyond its mark, it is no larger than that mark. If
none will do, it vouches for no code. Refusing the write was the other way, but a column may hold two dictionaries' codes on purpose.

**Test.** `MarkChecks.aCopyVouchesForNoCodeThatItsSourcesDidNot`, `aMarkThatIsOnlyInAFooterGoesWithItsCodesIntoATable` and
`aCopyHasTheMarkOfAllThatItIsMadeOf`.

**Cost.** A write runs a job over the footers for each marked column that it reads from Parquet. Not measured. Files that only a join or a filter on
their rows leaves out still count.
