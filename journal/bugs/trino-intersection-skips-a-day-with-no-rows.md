# Trino's intersection skipped a day with no rows

- **Found by:** an independent tester (a model)
- **How it showed:** Each day's bitmap was made beside a `count(DISTINCT site)`. Nobody came on the second day, and all of the first day's users were counted as users of both.
- **Cause:** Trino rewrites a mix of distinct and plain aggregates into two steps, and the second gives null over no rows for any function but its own counts. `permacode_intersect_agg` skipped that null.
- **Fix:** In Trino, `permacode_intersect_agg` refuses a group that has both bitmaps and nulls, and names both ways on.
- **Test:** `PluginTest.checkNullsInAnIntersection`, which also follows both pieces of advice. It failed without the fix.
- **Cost:** A query that left rows out with `if(...)` or `CASE` needs a `FILTER`.

| Option | |
|---|---|
| Keep Trino from the rewrite | A plugin has no say in it. Only a server's or a session's setting does, and the default must be right. |
| Take a null for the empty set | It gives this query its 0. But 0.7.0's manual says that aggregates skip nulls, so `permacode_intersect_agg(if(day < 3, bitmap))` would become 0 in silence, and differ from Spark. |
| Refuse any null | For the same rewrite, Trino feeds the aggregate nulls in groups that it then drops, so sound queries would fail. |
| **Refuse a mix** | Nulls alone give null, which counts as 0 under both readings. |

The tester's script expects the count 0, so it now ends at the refusal. A copy that follows the advice, with `permacode_or(users, NULL)`, gets 0.
