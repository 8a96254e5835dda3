# Spark 4 refused a lookup in a nested subquery

- **Found by:** an independent tester (a model), at abc26198
- **How it showed:** `permacode_encode` in an uncorrelated subquery, inside a correlated aggregate, failed with "This lookup can't run here". Spark 3.5 ran it.
- **Cause:** `LookupNodes` entered only correlated subqueries, since Spark optimises the others by themselves. Spark 4 doesn't in that place.
- **Fix:** It enters every subquery. One that has been optimised is left as it is.
- **Test:** `SqlChecks.aCorrelatedSubqueryKeepsItsLookupWhereNoRowMatches`.
- **Cost:** None.
