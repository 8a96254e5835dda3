# An intersection skipped a day without users

**Found by:** an independent tester (a model).

**How it showed:** A day whose codes were all null had a null bitmap. `permacode_intersect_agg` skipped it, and gave 2 for 0. `permacode_or` gave null for 2.

**Cause:** A set that was given nothing was a null, and the functions of single cells passed nulls on.

**Fix:** In Spark and Trino, a group with no codes and a union of nothing are the empty set, and the functions of single cells take a null for it. Aggregates still skip null rows, since `permacode_intersect_agg(if(day < 3, bitmap, null))` relies on that.

**Test:** `SqlChecks.aGroupWithNoUsersIsTheEmptySet` and `PluginTest`.

**Cost:** Queries that tested such a result with `IS NULL` must count it instead.
