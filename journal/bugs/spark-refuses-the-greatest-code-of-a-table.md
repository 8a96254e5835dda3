# Spark refuses the greatest code of a table

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** Decoding `min` or `max` of an Iceberg table's codes is refused as not verified.
- **Cause:** Iceberg answers those from statistics, with a kind of scan that `IcebergScan` doesn't know.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/spark-refuses-the-greatest-code-of-a-table.sh), which is expected to fail.
