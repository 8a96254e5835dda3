# A failed restore could not be carried on

- **Found by:** An independent tester (a model).
- **Showed as:** After a failed restore and a further backup, the advised rerun said only "exists already".
- **Cause:** The rerun aimed at the backup's newest version, and so was no try at the same restore.
- **Fix:** The refusal names the `--version` that carries on, and the `drop` that gets the newest. Carrying on unasked would restore less than the command says.
- **Test:** `BackupTest.anUnfinishedRestoreNamesItsVersionOnceTheBackupHasALaterOne`.
- **Cost:** None.
