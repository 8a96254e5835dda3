# Spark refuses lookups that the manual allows

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** It refuses a lookup of an outer column in a `LATERAL` subquery that has an aggregate, and decoding `max(code)` beside two `count(DISTINCT ...)`.
- **Cause:** `LookupNodes` finds no child with the lookup's columns, and `Tracer` stops at the columns of Spark's `Expand`.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/spark-refuses-lookups-that-the-manual-allows.sh), which is expected to fail.
