# A restore that was carried on brought back erased values

- **Found by:** An independent tester (a model).
- **Showed as:** A restore failed, values were erased from the original and its backup, and the restore was carried on with `--version`. Some of them decoded.
- **Cause:** The first try's shards were kept, and an erasure after the restored version reaches the cluster only as tombstones.
- **Fix:** A restore's id carries, in its low 16 bits, how many later erasures its backup had. A try with another count must be dropped. That needs no new record in the catalog, and lets every other try carry on.
- **Test:** `BackupTest.aRestoreIsNotCarriedOnPastAnErasureFromItsBackup`.
- **Cost:** A restore's id has 48 random bits.
