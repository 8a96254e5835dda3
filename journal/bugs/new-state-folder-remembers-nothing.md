# A new state folder remembered nothing

**Found by:** an independent tester (a model).

**How it showed:** A Java client with a `stateFolder` that did not exist only logged warnings, and gave a code again after a restore.

**Cause:** Only the command made the folder.

**Fix:** `connect` makes it, or fails.

**Test:** `SeenHistoryTest.aStateFolderIsMadeOrRefused`.

**Cost:** None.
