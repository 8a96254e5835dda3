# A checkpoint or a function hid a union's marks

**Ended by** [marks that fail closed](../marks.md#marks-fail-closed), which replaced the fix and the tests below. Such codes are now refused until the user vouches.

Found by an independent tester (a model), reading the code, as a part of cached-union-is-refused.

**How it showed.** A union of two hours that went through `localCheckpoint` or `mapInPandas` was written with the first hour's mark, and then refused. A
later part of another history passed under the first part's mark.

**Cause.** A checkpoint is a leaf that keeps no plan, and `mapInPandas` takes its schema from the user. Both have the metadata that Spark gave the union.

**Fix.** A function's marked column is followed into its input's columns that have the same metadata. For a checkpoint or `foreachBatch`, an optimizer rule notes the marks
behind each column that has had a mark or is named `…_code` (`Checkpoints`), and the RDD takes the last note from before it was made. Its footers are read then.
A second tester (a model) broke the first fix in these ways:

| Case | Cause | Fix |
|---|---|---|
| persisted-batch-keeps-first-mark, two-streams-swap-marks | The optimized plan has other ids than the frame, so a query of the first batch outranked the stream's later notes, and streams matched by name. | Notes go by the ids of the user's frame, and by the stream. |
| threads-swap-checkpoint-marks | Another thread's note came between a plan and its RDD. | A note has the marks of all checkpoints of its column that are being made. A sound one is refused if another history's was made beside it. |
| checkpoint-drops-unlisted-marks | Only a column whose own metadata had a mark got a note: none after a cast, `max` or `dropDuplicates`, or for the command's files. | The column's whole past counts, and its name. |
| notes-run-the-driver-out-of-memory, running-totals-turn-quadratic | That fix at first kept the lists of files behind every column of integers, to read them later. | A checkpoint keeps marks alone. |
| loop-evicts-a-checkpoints-marks | A column's oldest note of 256 was dropped, though its checkpoint was in use. | It is joined with the next. |
| joined-checkpoint-loses-marks | A self-join gives one side new ids, which were matched only if the column showed a mark. Arrays got no note. | A leaf also has the notes of the plan's other leaves of its RDD. Arrays of integers are noted. |
| self-join-takes-another-frames-marks, self-union-runs-jobs-by-the-square | That fix at first looked each id up by itself, so a new one still fell back on any note of its name, and footers were read for each pair of leaves. | A leaf looks all of its ids up together. |
| cached-self-join-loses-marks | The side that kept its ids was looked for only in the optimized plan, which hides it in a cache or prunes it. Writes and further checkpoints then had no mark. | It is also looked for in the running action's analyzed plan, with its subqueries. That also ended the refusal of a self-join's right side, if its frame was run before. |
| checkpoint-before-open-hides-marks | The rule was added when a dictionary was opened. | The jar names `Extension` as a service, so Spark adds the rule when a session starts. Where it doesn't (PySpark 3.5, or a jar that comes later), a marked column of a checkpoint that is older than the rule is refused by `decode` and by writes. |
| stream-state-takes-last-batchs-mark | A batch's plan doesn't show what an aggregate has kept. | A stream with state adds each batch's marks to the last one's. |

Spark plans each `Dataset` object once. If the last note is not from a checkpoint's own call, the frame was run before (by `collect`, say), and it gets the marks and files
of every earlier query of its column.

**What is left.** Another history's codes can still pass:

- if such a frame's column was checkpointed in another frame in between. Nothing ties a checkpoint to its plan: its RDD drops its parents, a listener hears of it later and without
  the RDD, and the analyzer is built before a dictionary is opened. To give every checkpoint all earlier marks would refuse the one that filters a lost hour out;
- if the frame was run before and its files have gone by the time that they are asked for;
- if a mark is only in footers, and the column has another name, or the frame was run before or goes through `mapInPandas`;
- if it is a batch from before a dictionary was opened, or a checkpoint from then whose files have gone, since [no footer is read until then](jar-fails-a-strangers-checkpoint.md);
- from the state that a stream kept before it was started again, which has no marks;
- in a session that began without `Extension`, from before a dictionary was opened, if the checkpoint's column shows no mark, or it is a batch. No code of ours had run by then, and Spark has dropped
  the plan. To refuse those would refuse every column of integers, and every frame that is made of an RDD.

Sound codes are refused if `createDataFrame` makes them of an RDD and a marked schema, and another frame of the session has that mark first, beside another history's
(rdd-takes-another-frames-marks). The notes are then matched by name and mark. Without that, the RDD of the mixed frame itself would pass, which is worse.

**Test.** `MarkChecks`: those whose names begin with `aCheckpoint`, `aFrameThatHasBeenRunIsNotTakenForALaterQuery`, `eachBatchHasItsOwnMarksWhateverWasDoneWithTheOneBefore` and
`aStreamsStateKeepsTheMarksOfEarlierBatches`; and `test_a_function_keeps_the_marks_of_all_of_a_union`. `aCheckpointThatIsUsedManyTimesTakesJobsInProportion` counts 129 jobs
for 8 uses at 509376d6, and allows 36. These are expected to fail:

- `aFrameThatHasBeenRunIsNotTakenForALaterCheckpoint`
- `aCheckpointThatTheConnectorDidNotSeeKeepsAMarkThatItsColumnDoesNotShow`
- the last two assertions of `UnopenedChecks`
- `aStreamsStateKeepsItsMarksWhenItIsStartedAgain`
- `aCheckpointOfAFrameThatHasBeenRunKeepsAMarkThatIsOnlyInFooters`, `aCheckpointKeepsAMarkThatIsOnlyInTheFootersOfAColumnOfAnyName` and `test_a_function_keeps_a_mark_that_is_only_in_footers`
- `aCheckpointIsNotRefusedForThatOfAnotherThread` and `aFrameOfAnRddTakesNoMarksOfAnotherFrame`

**Cost.** In every session that has the jar, even if it opens no dictionary: a walk over each query's plan, and a second listing of the files behind a marked column. Once one is open, a job over the footers for each checkpoint or batch of such a column, even
if it is `zip_code`. With 25 such columns in 400 files, a tester's write of ten rows went from 0.7 s to 5.3 s (plain-write-runs-a-job-for-each-column). A frame that was run before is refused if an earlier query of its column had other codes. On PySpark 3.5, so is a sound checkpoint from before a dictionary was opened.
