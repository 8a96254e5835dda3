# What a table sums up

A table named the folder, id and revision of its sources. A late file changes none of those, so a table of 1 user and the later one of 2 said the same, and nobody could tell that the first was stale.

| Option | Outcome |
|---|---|
| A digest of each manifest's bytes | A manifest names its run, so the same files could look new. And a table of some of an output's files would claim all. |
| List every file | A day of thousands of files would be repeated in each footer. |
| **A digest of the names, sizes and checksums of the files that were read** | Chosen. A reader works it out from manifests alone, and it costs `bitmap` no read. |

Files that no manifest lists were not recorded at all. They go by size and time, since a checksum would read the columns of Parquet that `bitmap` skips.
