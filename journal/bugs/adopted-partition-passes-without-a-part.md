# An adopted partition passed without one of its parts

**Found by** an independent tester (a model).

**How it showed.** 2 users for 4, in a day that readers had refused before `adopt`.

**Cause.** A restated partition is adopted at revision 2, and its DIR at 1. Readers looked in DIR only for the partition's revision, and so checked no parts.

**Fix.** They take lower revisions too, which also mends folders that 0.5.0 adopted.

**Test.** `AdoptionTest.aRestatedPartitionStillLacksItsPart`.

**Cost.** None.
