# A backup without its manifest kept erased values

- **Found by:** An independent tester (a model).
- **Showed as:** A backup lost its only manifest, that of run 3. The next began again at run 1, and run 3's strings outlasted later erasures.
- **Cause:** Runs are numbered by manifests, and none deletes a higher run's files.
- **Fix:** A folder with a file of a run above the next is refused.
- **Test:** `BackupFolderTest.aFolderThatHasLostItsOnlyManifestIsRefused`.
- **Cost:** None.
