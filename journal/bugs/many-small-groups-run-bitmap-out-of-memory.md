# Many small groups run `bitmap` out of memory

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** `bitmap --table --memory 256m` fails for a million groups of one code each, whose names take 8 KB.
- **Cause:** `TableFiles` keeps several objects for every group until the last file is written, and none of them spills.
- **Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/many-small-groups-run-bitmap-out-of-memory.sh), which is expected to fail.
