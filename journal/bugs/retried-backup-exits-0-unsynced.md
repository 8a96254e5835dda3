# A retried backup succeeded without a sync

- **Found by:** An independent tester (a model).
- **Showed as:** A run was killed between linking its manifest and syncing the folder. The retry exited with 0, and after a power cut the folder lacked the version that it had named.
- **Cause:** Only a run that wrote something synced the folder.
- **Fix:** Every run ends with `BackupFolder.requireKept`, which syncs the folder and those above it that a run may have made. Replaced runs are deleted only after a sync.
  Each new file is read back, and a spoilt one is removed, so that it neither replaces nor hides a sound backup. A local read may come from the page cache.
- **Test:** `BackupFolderTest`.
- **Cost:** A backup reads as much as it writes.
