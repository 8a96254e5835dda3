# A checkpoint or a function hid a union's marks

Found by an independent tester (a model), reading the code, as a part of cached-union-is-refused.

**How it showed.** A union of two hours that went through `localCheckpoint` or `mapInPandas` was written with the first hour's mark, and then refused. A
later part of another history passed under the first part's mark.

**Cause.** A checkpoint is a leaf that keeps no plan, and `mapInPandas` takes its schema from the user. Both have the metadata that Spark gave the union.

**Fix.** A function's marked column is followed into its input's columns that have the same metadata. For a checkpoint, an optimizer rule notes the marks behind
each marked column of a result (`Checkpoints`). A checkpoint's RDD takes the last note from before it was made. Footers are read only if the frame is
being planned by a checkpoint, since other queries should run no job for it.

**What is left.** Spark plans each `Dataset` object once. If that was done before the checkpoint (by `collect`, say), its note has no footers, and a frame with the same
column that was planned in between is taken for it. Nothing else ties a checkpoint to its plan: its RDD drops its parents, a listener hears of it later and without
the RDD, and the analyzer, which could correct the union's metadata, is built before a dictionary is opened.

**Test.** `MarkChecks`: `aCheckpointOfAUnionKeepsTheMarksOfAllItsParts` and `aCheckpointOfAFolderKeepsTheMarksOfItsFiles`, and
`test_a_function_keeps_the_marks_of_all_of_a_union`. `aCheckpointOfAFolderThatHasBeenRunKeepsTheMarksOfItsFiles` is expected to fail.

**Cost.** A walk over the plan of each query that returns a marked column, and a job over the footers for a checkpoint of one. Not measured.
