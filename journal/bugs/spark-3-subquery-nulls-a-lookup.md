# In Spark 3.5 a lookup in a correlated subquery came out as null

- **Found by:** an independent tester (a model)
- **How it showed:** `(SELECT coalesce(max(code), permacode_encode('organic', ...)) FROM c WHERE c.id = u.id)` was null for each row with no match.
- **Cause:** The lookup got its node while the subquery was optimized alone. Spark then worked out the subquery's value for no rows, and took that node's cell for null.
- **Fix:** `LookupNodes` leaves a correlated subquery's top projections, filters and aggregates to the outer query's pass.
- **Test:** `SqlChecks.aCorrelatedSubqueryKeepsItsLookupWhereNoRowMatches`.
