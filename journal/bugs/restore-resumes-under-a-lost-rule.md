# A restore was resumed under a lost rule

**Found by** an independent tester (a model), on real processes, before any release.

**How it showed.** After `backup`, `alter`, `drop`, `restore` and `resume`, loads ran under the backup's rule, so an id could get a second code.

**Cause.** `resume` held a restore to its original's highest code, but rules were matched by id, and a restore has a new one.

**Fix.** `Incarnations` gives both, from the witness and from tombstones. The rule is compared with the backup's, so further alters don't hide it. The resume then outnumbers it, so that the next restore knows which is newest.
With neither that witness nor that cluster, nothing remembers the `alter`.

**Test.** `BackupTest.anAlterSinceTheBackupMustBeRepeatedOrGivenUp`.
