# Backups that cost what has changed

## The problem

The first backup after an erasure wrote everything again, since a few thousand erased values are in nearly every file. With daily requests, every day's backup was a full one.
`backup` and `restore` also held every version's record, and 100,000 versions of 256 shards took 1 GB of heap.

## The design

A backup is two lists: its version records, and its parts. Each goes to files in pages once it is long. The run after an erasure writes a manifest with both lists whole, as it always did, but may now name earlier runs' files.

| Question | Options | Choice, and why |
|---|---|---|
| How is a part replaced? | The new manifest lists only replacements; a replacement's name tells its original; the manifest lists everything again, by pages | The last. With the first, each run must read every earlier run's replacements to find a part. With the first two, the old blocks' keys stay in the old manifests, so a late copy of a deleted part could be read. |
| Why not have every manifest whole? | | Each run would then delete the one before, under a restore that is reading it. A backup with no erasure still only adds files. |
| Only destroy the block's key, and keep its part? | | It would write 1 MB for a value, not 12. But the bytes would stay, and parts of format 4 have no keys. |
| Where do the tombstones come from? | The nodes; the old part | The old part. It loads no node, and a tombstone is a function of its string. The block's digest is compared before and after. |
| Who makes sure that new strings lack erased values? | The command, by the erased positions; the node | The node, which is told the last erasure's version. The command held all positions, which is 146 MB after five years of 10,000 a day. |
| How does a restore find a code's block? | A cache of pages; lists by shard in a temporary file | The file. Nodes ask at their own speeds, so each would want another page, and a miss costs 8 MB. |
| How large is a part? | 14 MB; 12 | 12, so that ten values cost under 150 MB with their pages. |

## What had to change with it

- **Which files are leftovers.** It used to be all from before the first run. Now it is those that no manifest leads to. The digest of names shows whether there are any, so a usual run reads no list.
- **A stale manifest could now destroy the backup.** A replacing run frees the numbers before it, and a stalled run may then put its manifest under one. A third run that listed the folder earlier would read that one, and delete the parts that it doesn't name.
  Those used to be needless anyway, and now they are live. So a run lists the folder again after reading and before deleting: `BackupFolderTest.aRunThatReadsAStalledRunsManifestDeletesNothingByIt`.
- **Repeated requests.** A list that is run daily repeats most of its values. Positions that the backup's own erasures name are passed over, or every such part would be written every day.

The simulator's backups have parts of 300 bytes and pages of a few records (`BackupSizes.TINY`). After each, it decrypts every block, and holds the strings that are tombstones against its own list of erased values.

## What still grows

The folder's listing, at one name for 12 MB. A run after an erasure also reads both lists, which are about a ten-thousandth of the strings' bytes for hourly loads.
