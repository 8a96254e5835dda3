# loaded-frame-reads-again

Found by an independent tester (a model), reading the code.

**How it showed.** `loaded.frame` had 150 rows where 100 were loaded, if a query named `_metadata` or a column that was selected away, and the source
had grown.

**Cause.** The cache can't give such a column, so the planner fell back on the source, with no check.

**Fix.** `RereadExec` runs a job that sums the hashes of the rows read again, and fails unless they are those of the load. Each partition is then held
to its own sum.

**Test.** `PlanChecks.aHiddenColumnComesWithTheRowsThatWereLoadedOrNotAtAll`.

**Cost.** Such a query reads its source twice.
