# The bitmap of a forgotten day emptied its table

**Found by** an independent tester (a model). It was a regression of [the fix for an hour with no files](hour-with-no-files-keeps-its-table.md).

**How it showed.** A day's coded rows were deleted and forgotten, and its table was kept. A rerun of its `bitmap` replaced the table with an empty one, and exited with 0.

**Cause.** Any output with no files passed for a day with no rows. `forget` leaves one in four ways: a closed folder, a raised floor, a manifest that has lost its files, and an id's empty manifest.

**Fix.** `bitmap` refuses input with no files if any of its folders has had some forgotten since it was last restated. It takes its note back, so the table stays readable. A table that was never made is missed.

**Test.** `ForgottenTablesTest`, and the tester's script.

**Cost.** Such a run reads its input's logs. A day whose hours are all either forgotten or restated to nothing is refused too. One that still has files is summed up from those, as a rolling window needs.
