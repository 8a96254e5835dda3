# One day's glob is refused for another day's revision

**Found by:** an independent tester (a model).

**How it showed:** In a shared folder, `coded/2027-01-01-*` was refused for passing over `2027-01-02-00.r2.csv`. 0.5.0 read it.

**Cause:** `Globs.checkNoneRestatedBeside` blurs every number in the names, even those that all PATHs share.

**Fix:** The numbers that all names start with are kept, unless the names share a tail such as `-clicks`. Keeping them always would bring [a wrong count](glob-misses-restated-hour-in-shared-folder.md) back for `*-clicks.csv`.
With no tail, a `*` finds the renamed files too.

**Test:** `RevisionsTest.oneDaysGlobMissesItsOwnRestatedHourAndNoOtherDays`, and [the script](../../verification/known-issues/cases/fixed/one-days-glob-is-refused-for-another-days-revision.sh).

**Cost:** `2027-01-??-??.csv` gives the same arguments as `2027-01-01-*` if all of the other days' files are restated, and now passes too. [A shell's glob](shells-glob-cannot-be-known.md) has what is left.
