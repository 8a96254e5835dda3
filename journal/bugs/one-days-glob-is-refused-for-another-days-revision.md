# One day's glob is refused for another day's revision

**Found by:** an independent tester (a model).

**How it showed:** In a shared folder, `coded/2027-01-01-*` was refused for passing over `2027-01-02-00.r2.csv`. 0.5.0 read it.

**Cause:** `Globs.checkNoneRestatedBeside` blurs every number in the names, even those that all PATHs share.

**Tried and undone:** Keeping the numbers that all names start with ended the refusal. But `2027-01-??-??.csv` gives the same arguments as `2027-01-01-*` if all of the other days' files are restated, and it then passed with a short count.
The right count wins, so the refusal stays. [A shell's glob](shells-glob-cannot-be-known.md) has both uses side by side.

**Test:** [The script](../../verification/known-issues/cases/limits/one-days-glob-is-refused-for-another-days-revision.sh) is expected to fail. `RevisionsTest.aGlobMissesADayWhoseFilesAreAllRestated` guards the count.
