# A backup took a lost head for the latest

- **Found by:** An independent tester (a model).
- **Showed as:** With no witness, the disks went back. A client that had seen a later version was refused an `export`, but its `backup` succeeded.
- **Cause:** `BackupRun` asked the catalog by itself, and not through the check of what the client has seen.
- **Fix:** It first calls `Dictionary.latest`.
- **Test:** `BackupFolderTest.aClientThatHasSeenALostVersionBacksNothingUp`.
- **Cost:** None.
