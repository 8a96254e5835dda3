# Workers carried backups outside the credential's root

- **Found by:** An independent tester (a model).
- **Showed as:** An admin with `--root backups/ours` had them write and read `backups/theirs`.
- **Cause:** Only the worker's `--backup-root` was checked.
- **Fix:** The credential's roots are checked too.
- **Test:** `GuardTest.aBackupMustBeUnderTheCredentialsRoot`.
- **Cost:** None.
