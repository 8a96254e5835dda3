# A run publishes only what agrees with the metadata

## The problem

Testers (models) showed eight ways in which a command on Iceberg tables published wrong rows with status 0. In each, something was believed that the table's own metadata contradicted: a manifest's end, a file's rows, a footer's field ids, or a key that left out what the reader had used. Most were permanent, since a run trusts the last one's summary and its files' names.

## Where cut files are caught

| Option | Outcome |
|---|---|
| Count the entries that each of our scans gives | It misses the library's own reads. The worst case was one of those: a commit that copies a manifest. |
| Compare only lengths | A manifest list has no listed length, and a damaged block length also reads as the end of the file. |
| Hold each manifest in memory, and check it there | One read, but 8 MB for each of the library's threads, in commands that may have 512 MB. Not built. |
| **Walk the blocks in the `FileIO`** | Chosen. Every reader passes through it. Nothing is inflated or decoded, and the listed length saves the request that used to ask for it. |

A list that is cut between two blocks is a sound Avro file. Only the snapshot's totals tell. Those are running sums, so one writer's miscount stays for good, and comparing them outright would refuse such a table for ever. A shortfall therefore counts only in the snapshot where it begins, or where the parent has expired. In our own tables it is traced back, since one that began in a commit of ours is a loss by 0.7.0. A property accepts it.

## What 0.7.0 wrote

| Fault | How it is mended |
|---|---|
| Files left out, or deletes not applied | The summary has a new last word, so the first run compares all files. No key changes. |
| Short copies of Avro, and nulls in imported files | The keys change, but only for Avro and for tables with a name mapping. |
| Groups with no field id | The footer is mended in a copy, under the same key and stamp. |

Changing every key was the plain design. It would have copied every table again, and done nothing for days that retention has taken.

For the groups, the first plan was a new key, with a refusal for the days that the source no longer has. But the files had lost only an id, and not the names. A table of bitmaps numbers its columns from 1, so the position gives the id back, and no day needs its events.

Coded days with null codes or short copies, whose events have gone, are not found by a run. The changelog has the queries.

## A change whose snapshot has expired

Calling every gap in the history a change would refuse each idle table after the usual upkeep, which is a compaction, a rewrite of manifests and an expiry. Comparing the number of rows alone misses an update. A compaction's files take the sequence number of the snapshot that it read, so a foreign file with a later number than ours shows that something came between. The two together miss only a writer that gives its files an older number.
