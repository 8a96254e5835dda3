# A backup before the upgrade barred going back

- **Found by:** An independent tester (a model).
- **Showed as:** At level 4, `backup` rewrote a large backup in format 5, which 0.5.0 then refused.
- **Cause:** [Paging](backup-of-a-million-versions-ruins-its-folder.md) took no account of the cluster's level.
- **Fix:** Below level 5 a run pages only what 0.5.0 could not be counted on to read.
- **Test:** The tester's script only.
- **Cost:** None.
