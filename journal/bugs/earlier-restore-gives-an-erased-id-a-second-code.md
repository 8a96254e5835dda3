# An earlier restore gave an erased id a second code

- **Found by:** An independent tester (a model).
- **Showed as:** After `restore --version` from before an erasure, `alter --as integer` passed, and the erased id then got a new code.
- **Cause:** That restore has the tombstones but not the erasure's record, which is all that the catalog's check goes by.
- **Fix:** The audit notes the tombstones that it meets, and the client then refuses unless recorded spellings cover them. That also covers backups of such restores. An earlier release's client has no such check.
- **Test:** `BackupTest.aRestoreFromBeforeAnErasureRefusesAKindThatWouldMissTheErasedId`.
- **Cost:** None.
