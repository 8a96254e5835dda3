# Spark refuses two dictionaries' sets that a query keeps apart

- **Found by:** an independent tester (a model)
- **How it showed:** `permacode_union_agg(bitmap) ... GROUP BY k` is refused, though each `k` has one dictionary. So are sets that a `FILTER`, a join or a subquery keeps apart.
- **Cause:** [The check of merged sets](sql-merges-two-dictionaries.md) pools all marks that can reach a call, whatever its groups.
- **Fix:** None has been tried. The check stays, since without it such a merge is counted wrongly in silence.
- **Test:** `MergeChecks.groupsThatKeepTwoDictionariesApartAreCounted` is expected to fail.
