# A pipe in Spark assigned codes and dropped them

- **Found by:** an independent tester (a model)
- **How it showed:** `FROM range(100) |> EXTEND permacode_assign(...) |> SELECT id` gave 100 values codes that no table had.
- **Cause:** Only a projection on a named subquery was checked, to spare those that Spark adds to fit rows to a table. A pipe's steps have no names.
- **Fix:** Every projection above the assigning one must keep each code, at most under a cast to a number or text, or Spark's own checks of a write.
- **Test:** `AssignChecks.aPipeMustKeepTheCodes`, which failed on 0.7.0's jar, and `codesAreFittedToTheTablesTypesButNotOnlySortedBy`.
- **Cost:** None at run time.
