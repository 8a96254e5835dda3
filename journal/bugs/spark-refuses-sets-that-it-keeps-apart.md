# Spark refuses two dictionaries' sets that a query keeps apart

- **Found by:** an independent tester (a model)
- **How it showed:** `permacode_union_agg(bitmap) ... GROUP BY k` is refused, though each `k` has one dictionary. So are sets that a `FILTER`, a join or a subquery keeps apart.
- **Cause:** [The check of merged sets](sql-merges-two-dictionaries.md) pools all marks that can reach a call, whatever its groups.
- **Fix:** None has been tried. The check stays, since without it such a merge is counted wrongly in silence.
- **Test:** `MergeChecks.groupsThatKeepTwoDictionariesApartAreCounted` is expected to fail.

Other checks also refuse more than they must. Each has a test in `VouchChecks` or `MergeChecks` that is expected to fail, and none has had a fix tried.

| Refused | Why | Meanwhile |
|---|---|---|
| A load of text that `get_json_object` takes out of JSON which also holds codes | [The check of loads](spark-loads-codes-as-text.md) can't follow one field through text. | Use `exact`. |
| A decode of a cached frame whose file has been deleted | [The file's mark](spark-checks-marks-only-once.md) can no longer be read. | Keep the file until the frame is done with. |
