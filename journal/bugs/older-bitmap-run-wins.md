# Stale bitmaps win

Cases: older-bitmap-run-wins, slower-bitmap-run-with-glob-wins, hour-restated-to-nothing-keeps-bitmaps, rerun-of-killed-bitmap-is-quadratic.

**Found by** an independent tester (a model), reading the code.

**Showed as** 3,000 of 6,000 users after two runs overlapped, 5,000 for an hour restated to nothing, and a rerun of 50,000 groups that took 79 s of CPU for 6.5.

**Cause.** The input was checked only for a rival seen at the claim. Runs with different globs had no order. A job with no groups had no folder to replace. Names were looked up in a list.

**Fix.** The input is checked before any rival is stopped. A run is refused if a job that began after it has replaced the folder. `bitmap` always replaces its `--out`. The names are in a set.
A replaced job keeps its tombstone, so an earlier glob can't be run again over a later one.

**Test.** `BitmapFoldersTest`. `GrowthTest` counts the rerun's looks at a manifest's names.

**Cost.** None measured.
