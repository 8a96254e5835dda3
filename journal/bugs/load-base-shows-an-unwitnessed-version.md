# A load's base showed an unwitnessed version

**Found by** an independent tester (a model). Case: `load-base-shows-an-unwitnessed-version`.

**How it showed.** While the witness hung, `Load.base()` gave a code that went to another string after a restore.

**Cause.** `Begin` answered with the catalog's head.

**Fix.** It waits until the witness has that version.

**Test.** `UnwitnessedVersionTest.noLoadBeginsOnOne`.

**Cost.** A load that begins just after a commit waits for the rest of that round.
