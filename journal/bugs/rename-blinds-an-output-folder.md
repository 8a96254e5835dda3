# A rename blinded an output folder

**Found by:** an independent tester (a model).

**How it showed:** With no witness, after a restore and a rename, a load into a folder that held the lost hour gave one of its codes again.

**Cause:** The folder's log keeps marks by the dictionary's name, and the load looked only under the new one.

**Fix:** It is held against every mark with its dictionary's name or identity.

**Test:** `HistoryTest.anOutputFolderKnowsOfALostVersionUnderAnyName`.

**Cost:** None.
