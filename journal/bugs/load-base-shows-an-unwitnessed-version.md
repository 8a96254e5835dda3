# A load's base showed an unwitnessed version

**Found by** an independent tester (a model). Case: `load-base-shows-an-unwitnessed-version`.

**How it showed.** While the witness hung, `Load.base()` gave a code that went to another string after a restore.

**Cause.** `Begin` answered with the catalog's head.

**Fix.** It waits until the witness has that version.

**Test.** `UnwitnessedVersionTest.noLoadBeginsOnOne`.

**Cost.** A load that began just after a commit waited for the rest of that round. Now [only `Load.base()` waits](../zones.md#a-slow-witness).
