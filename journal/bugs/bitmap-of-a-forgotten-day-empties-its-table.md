# The bitmap of a forgotten day empties its table

**Open. Found by** an independent tester (a model), at 40c2edec, in two runs of two.

**How it shows.** The coded rows of a day are deleted and forgotten, and its table is kept. A rerun of its `bitmap` replaces the table with an empty one, and exits with 0. 0.5.0 refuses it.

**Cause.** Probably the fix for an hour that is restated to no files: the folder that `forget` makes reads as an empty day.

**Test.** `verification/known-issues/cases/bitmap-of-a-forgotten-day-empties-its-table.sh` is expected to fail.
