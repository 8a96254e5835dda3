# Spark SQL refused a decode in a correlated subquery, or of a join's key

- **Found by:** an independent tester (a model)
- **How it showed:** `EXISTS (SELECT 1 FROM e WHERE permacode_decode(c, ...) = w)` failed with a message about lambdas. A filter that decoded a join's key was refused too.
- **Cause:** Spark pulls a correlated condition out of its subquery, where no child had the lookup's column. And it copies a filter on a join's key to the other side, whose integers are not verified.
- **Fix:** `LookupNodes` puts such a lookup back into the subquery, and takes lookups out of conditions before Spark infers others from them.
- **Test:** `SqlChecks.aLookupMayStandInAnyExpression`.
