# A lost sealed file stops the catalog's replay

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** An `erase` is run again, and every voter then loses the sealed file that has its first run. After a restart the catalog never has a leader, and no dictionary works.
- **Cause:** Replaying the logged erasure looks its id up in the lost file. [An earlier fix](rerun-erase-wedges-the-catalog.md) covers only a file that was lost before the command.
- **Test:** `SealedFileStallsTest.norIfTheLogHasAnErasureThatNeedsThem` is expected to fail.
