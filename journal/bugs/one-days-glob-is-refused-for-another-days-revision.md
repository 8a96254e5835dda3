# One day's glob is refused for another day's revision

**Found by:** an independent tester (a model).

**How it showed:** In a shared folder, `coded/2027-01-01-*` was refused for passing over `2027-01-02-00.r2.csv`. 0.5.0 read it.

**Cause:** `Globs.checkNoneRestatedBeside` blurs every number in the names, even those that all PATHs share.

**Fix:** None yet. The check stays, since [the bug that it ends](glob-misses-restated-hour-in-shared-folder.md) gave wrong counts. To try: blur only the numbers that differ.

**Test:** `KnownIssuesTest` runs [its script](../../verification/known-issues/cases/one-days-glob-is-refused-for-another-days-revision.sh), and expects the fault.
