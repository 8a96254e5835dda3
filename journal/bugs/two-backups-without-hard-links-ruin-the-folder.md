# Two backups ruined a folder that has no hard links

- **Found by:** an independent tester (a model)
- **How it showed:** Two runs overlapped in a folder with no hard links. Both found the next manifest's name free, the slower one's landed last, and the other deleted its strings. Both exited with 0, and the backup could not be restored.
- **Cause:** With no links, a file is created by a look and then a rename. Outputs ask whether their store decides such a race, and `backup` did not.
- **Fix:** A run asks before its first write or deletion, and refuses such a folder unless it has `--sole-writer`.
- **Test:** `BackupFolderTest.aFolderThatCannotKeepTwoRunsApartNeedsTheUsersWord`.
- **Cost:** One probe for each run that changes the folder: a file and a link on a disk, or a few racing writes in a bucket. Backups to such folders need the option.
