# With Kryo, Spark could read no file's mark

- **Found by:** a developer (a model), running the checks of marks with Kryo
- **How it showed:** On Spark 3.5, a `decode` or a write of codes from Parquet failed with "Failed to serialize task".
- **Cause:** `Footers` sent its list of files as records, which that Spark's Kryo can't write.
- **Fix:** They travel as tuples.
- **Test:** `SparkTest.withScala213AndKryo` runs `VerifiedChecks`.
- **Cost:** None.
