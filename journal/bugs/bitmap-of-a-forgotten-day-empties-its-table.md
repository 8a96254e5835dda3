# The bitmap of a forgotten day emptied its table

**Found by** an independent tester (a model). It was a regression of [the fix for an hour with no files](hour-with-no-files-keeps-its-table.md).

**How it showed.** A day's coded rows were deleted and forgotten, and its table was kept. A rerun of its `bitmap` replaced the table with an empty one, and exited with 0.

**Cause.** Any output with no files passed for a day with no rows. `forget` leaves one in four ways: a closed folder, a raised floor, a manifest that has lost its files, and an id's empty manifest.

**Fix.** `bitmap` refuses input with no files if the last files to leave any of its folders were forgotten. It takes its note back, so the table stays readable. A table that was never made is missed.

The first fix asked only about the folder's present revision. A second tester (a model) showed that restating other days raises that too. That tester also found that a refused load's note in the day failed `bitmap` sooner, so that its own note stayed.

A third (a model) showed that such a restatement also deletes the empty manifest of a forgotten id, which was its only sign. The entry of `forget --id` now lists a fixed name among its deletions, so the log keeps a sign with no new field. A first try looked for that name in the restatement's entry, and failed, as the name there depends on the id.

**Test.** `ForgottenTablesTest`, and the tester's script.

**Cost.** Such a run reads its input's logs. A forgotten day is refused even once it is restated to nothing, or beside an empty hour: delete and forget its table. By a pattern, or with `--allow-incomplete`, the refused run's note stays until it is forgotten. One that still has files is summed up from those, as a rolling window needs.
