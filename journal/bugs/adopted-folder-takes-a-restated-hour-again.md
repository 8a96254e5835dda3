# An adopted folder took a restated hour again

**Found by** an independent tester (a model).

**How it showed.** 5 users for 3.

**Cause.** A floor of 2 stood for the tombstones, so every run gave revision 2, stragglers too.

**Fix.** In a shared folder a tombstone becomes an empty revision 2 of its id, and retired names.

**Test.** `AdoptionTest.aRestatedHourStaysOutAndNewHoursNeedNoRevision`.

**Cost.** None.
