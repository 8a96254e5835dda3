# Spark's decode died on a path with a space

- **Found by:** an independent tester (a model), trying to break the fix of [spark-checks-marks-only-once](spark-checks-marks-only-once.md)
- **How it showed:** Codes that were joined with a `textFile` of such a path failed in `URI.create`.
- **Cause:** The check of each row's file took its path for an escaped one. An RDD of Hadoop's doesn't escape it.
- **Fix:** A path that is no URI is not one of a Parquet scan's, and is passed over.
- **Test:** `VerifiedChecks.codesAreDecodedBesideRowsOfAFileOfAnyName`.
- **Cost:** None.
