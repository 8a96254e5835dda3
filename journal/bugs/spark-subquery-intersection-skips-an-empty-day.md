# In a subquery, an intersection still skipped a day without users

- **Found by:** an independent tester (a model), at abc26198, on Spark 3.5 and 4.1
- **How it showed:** `permacode_union_agg` in a correlated subquery was null for a day with no rows. `permacode_intersect_agg` skipped that day, and gave 2 for 0.
- **Cause:** [The first fix](spark-intersection-skips-a-day-without-users.md) changed what an aggregate gives when it runs. Where Spark rewrites a subquery as an outer join, or a query with several distinct counts,
  it asks the function's `defaultResult`, which for every `udaf` is null.
- **Fix:** The three aggregates are one Catalyst function, `SetAggregate`, whose default is what it gives for no rows. Its state is written in a `udaf`'s layout, for streams' checkpoints. A stream that a `udaf` had begun went on rightly, in one run by hand.
- **Weighed:** `coalesce` around the call would take neither `OVER` nor `FILTER`. To take a null for the empty set would break `permacode_intersect_agg(if(day < 3, bitmap, null))`.
- **Test:** `SqlChecks.soIsOneThatSparkWorksOutWithoutRunningIt` and `anAggregateTakesSqlsClausesAndKeepsItsName`.
- **Cost:** One more class that depends on Spark's internals.
