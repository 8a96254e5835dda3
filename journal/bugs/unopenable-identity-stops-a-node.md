# A node does not start while its identity or witness can't be opened (open)

- **Found by:** An independent tester (a model), as a variant of [unopenable-file-never-heals](unopenable-file-never-heals.md).
- **Steps:** Stop a node. Make every open of `data/identity` or `data/witness` fail, as a damaged inode does. Start it.
- **Shows as:** It exits at each start, though it would get over the same file being missing or garbled. Nothing is lost.
- **Cause:** `RecordFile.readFromDisk` passes the disk's error on, through `IdentityFiles.read` and the constructor of `Witness`. That is
  deliberate, since the record may be intact, but nothing follows if the error lasts.
- **Meanwhile:** Once `verify` passes without the node, empty its folder.
- **Fix to try:** After several failed opens in a folder that can be listed, take the id from the `member-` file's name, and write the record
  afresh. The witness may be the last evidence of lost versions: set it aside, keep trying to read it, and count the node as not heard until then.
- **Test:** `BadRecordTest.aNodeStartsThoughOneCannotBeOpened`, expected to fail for both files.
