# Spark wrote no mark, or the wrong one

**Ended by** [marks that fail closed](../marks.md#marks-fail-closed), which replaced the fix and the tests below. Such codes are now refused until the user vouches.

Cases: dedupe-then-write-drops-the-mark, copy-of-distant-hours-is-refused, stream-writes-the-first-mark, unread-partition-spoils-a-copy, copy-of-declared-table-drops-marks,
file-sink-launders-mixed-codes.

**Found by** an independent tester (a model), reading the code.

**How it showed.** After `dropDuplicates` on another column, `fillna` or a full join, codes were written with no mark, and another dictionary decoded them. A union of
hours 14 leaders apart was written under a mark that readers refuse. A stream gave every file the mark of its schema, even for another dictionary's codes.
A partition of another history spoilt the mark of a copy that left it out by an `OR`, or by its column's name in another case.

**Cause.** A mark was written only if the optimized plan still showed one. Abridged marks that were too far apart to compare were taken not to mix. A stream's
writes pass no rule as a write, and the frame of `foreachBatch` has no plan.

**Fix.** A column gets a mark if its cells had one anywhere in the plan. Abridged marks are joined by the latest mark of their dictionary, if the process has opened it.
`foreachBatch` is followed as [a checkpoint](checkpoint-hides-marks.md) is. The sink for files takes its schema from the analyzed plan, which no rule of ours can reach,
so a batch whose marks don't mix with the schema's stops the stream. Sound codes of later versions are written, and readers then ask for `assumeSame`.
Partitions are pruned by all that a condition implies of them. What a join or a subquery leaves out shows only as the query runs, when the mark has been chosen.

A second tester (a model) found that a copy of a table with a declared schema had no mark, and that the sink for files gave its good mark to codes that were beyond their own.
A write now reads the footers of any column named `…_code`, and the sink refuses such codes. Where the schema has no mark it passes over a file that it can't read,
which at first failed plain writes (unread-file-fails-a-plain-write; `aTornFileThatIsNeverReadStopsNoPlainWrite`).

**What is left.** Under a declared schema, a copy of a column with another name loses its mark: to find it would cost every write in the session a job for each column of integers.
After a join or a stream's sink for files, sound codes may be refused until `assumeSame` is set. To know a join's partitions the query would have to run twice, and
might then choose others. A stream's files could get another mark only if their footers were rewritten after Spark had committed them.
`aCopyKeepsTheMarkOfAColumnOfAnyName`, `aPartitionThatAJoinLeavesOutSpoilsNoCopy` and `aStreamWritesFilesWithTheMarkOfTheirCodes` are expected to fail.

**Test.** `MarkChecks`: `codesKeepTheirMarkWhereTheOptimizerDropsIt`, `aCopyKeepsTheMarksThatADeclaredSchemaLacks`, `aStreamGivesNoGoodMarkToCodesThatTheirOwnRefuses` and `abridgedMarksAreJoinedByThatOfAnOpenedDictionary`. In Python,
`test_a_batch_is_written_with_the_mark_of_its_files` and `test_a_stream_gives_no_file_the_mark_of_another_dictionary`.

**Cost.** A job over the footers for each batch of a stream that passes on a marked column from files. Not measured.
