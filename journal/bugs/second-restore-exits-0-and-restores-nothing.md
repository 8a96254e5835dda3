# A second restore succeeded and restored nothing

- **Found by:** An independent tester (a model).
- **Showed as:** A dictionary that had once been restored lost its strings. `restore`, with no `drop`, said "Restored", and no code decoded.
- **Cause:** Any restored dictionary at the backup's head passed for an earlier try, and a finished try was called whole with no node asked.
- **Fix:** It is an earlier try only until it is resumed, and its shards are proved again.
- **Test:** `BackupTest.aSecondRestoreVouchesOnlyForStringsThatAreThereAndLoadsThatAreHeld`.
- **Cost:** `restore` after `resume` is refused.
