# mark-vouches-for-later-codes, table-append-forges-marks

Found by an independent tester (a model), reading the code.

**How it showed.** A file that pyarrow merged, and rows that Spark added to a table, bore the first mark. After a restore, two histories were counted
together and decoded.

**Cause.** Other programs copy a mark blindly, and nothing held codes against its size. Spark replaces a column's metadata with the table's.

**Fix.** A mark vouches only for codes up to its size (`Mark.checkVouchesFor`): in `bitmap`, for `--by` too, in `decode`, in Flight, and by a file's
statistics in Spark. The optimizer rule `WrittenColumns` gives each file that Spark writes the mark of its own codes, so that sound tables are not
refused. Small codes of another dictionary that another program adds to a file still can't be seen.

**Test.** `StaleMarksTest`, `MarkChecks.codesThatAreAddedToATableOrAUnionKeepTheirOwnMark` and `aFilesMarkVouchesForNoLaterCode`, and
`test_a_mark_vouches_for_no_later_code`.

**Cost.** A comparison for each row. Spark parses the row groups in each footer. Sound files that were merged under their first mark need `mark`,
`--assume-same` or `spark.permacode.assumeSame`.
