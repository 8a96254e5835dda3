# A backup of a million versions ruined its folder

- **Found by:** An independent tester (a model).
- **Showed as:** Past 1,048,576 versions a full backup failed, and left a manifest because of which the folder could be neither restored nor added to.
- **Cause:** A run put all version records in one list. The codec wrote lists of any length, and read at most 2^20 elements. The landmarks in a voter's snapshot had the same limit.
- **Fix:** The codec refuses to write what it would not read. A run cuts its versions into files of about 8 MiB (`BackupFolder.pageVersions`), since one array ends at 2 GB.
  Paging alone would have left the folders that 0.5.0 has ruined unreadable, and a refusal alone would have stopped snapshots. The limit is there for hostile messages, so stored lists
  that grow with age are exempt (`Tag.anyLength`). A snapshot's landmarks and sealed files are in memory anyway, and were not paged: its one frame has room for about 400 million versions.
- **Test:** `LongListsTest`, `CodecTest.nothingIsWrittenThatCouldNotBeReadBack`, `BackupFolderTest.versionsThatFillMoreThanAPageGoToFilesOfTheirOwn`.
- **Cost:** A backup with such files is format 5, which 0.5.0 refuses. Smaller ones stay format 4.
