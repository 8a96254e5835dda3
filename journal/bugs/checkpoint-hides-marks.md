# checkpoint-hides-marks (open)

Found by an independent tester (a model), reading the code, as a part of cached-union-is-refused.

**How it showed.** A union of two hours that went through `localCheckpoint` or `mapInPandas` was written with the first hour's mark, and then refused. By
the same cause, a later part of another history would pass under the first part's mark.

**Cause.** A checkpoint is a leaf that keeps no plan, and `mapInPandas` takes its schema from the user. Both have the metadata that Spark gave the union.

**Fix.** None tried. The union's own metadata would have to be corrected by a rule of the analyzer, which is built before a dictionary is opened, so users
would have to name an extension in Spark's settings.

**Test.** `MarkChecks.aCheckpointOfAUnionKeepsTheMarksOfAllItsParts`, expected to fail.
