# A footer that failed for a moment gave its codes a good mark

Also old-spark-footer-fails-a-plain-write.

**Found by** an independent tester (a model), reading a fix for [spark-writes-other-marks](spark-writes-other-marks.md). It was never released.

**How it showed.** Under a declared schema, a file of another dictionary's codes could not be read as a copy was planned, but could at its scan. The copy had the other files' mark, and
`decode` named wrong users. And a write of `zip_code` failed on a file whose schema in the footer was not JSON, as Spark 1.1 wrote it.

**Cause.** Where the schema had no mark, files that could not be opened were passed over, since the column might hold no codes. That went on once other files had shown that it did,
and did not cover a footer that opened but could not be understood.

**Fix.** A failure of either sort is passed over only if no mark shows anywhere in the column. Otherwise those files are read again, and must be readable.

**Test.** `MarkChecks`: `aFileThatFailsOnlyAsAWriteIsPlannedGetsNoMarkOfOthers` and `aSchemaThatIsNoJsonStopsNoPlainWrite`.

**Cost.** A torn file in a table of codes fails a copy even if a join would have left it out, as it does where the schema has a mark.
