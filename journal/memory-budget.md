# Holding writers and readers to their memory

`--memory` should only decide how much is spilled. Five kinds of input broke that, each through something that no budget counted.
All times are from one crowded 32-core machine (load 30 to 100), so only large differences mean anything.

## A hot value that is long

One value of 65,535 bytes on 100,000 rows ran `load --memory 256m` out of memory. On 400,000 rows it ended a gateway of `512m`, for all
of its callers. A chunk drops its own repeats, but ends after a megabyte or so of rows, and each keeps a copy. All copies fall in one
partition, so `WaveCutter` copied the whole wave into one array that grew by doubling.

It now drops repeats while it gathers, whenever it holds twice a usual group or twice what it kept last time. Ordinary groups never get
there, and pay one comparison a chunk. Both inputs load. Not built: ending a wave when one partition is large. That bounds the copy
too, but one hot value would cut everyone's waves short, and nodes pay for each piece.

## Large Parquet pages

5 million UUIDs in pages of 5 MB, as DuckDB writes them, failed with `64m` and loaded with `96m`. In pages of 16 MB they failed with `128m`.
The first guess, that two readers' pages were the whole cause, was wrong. Each row adds a change to those above it.

| Change | 5 MB pages, `64m` | 16 MB pages, `128m` | 16 MB pages, `96m` |
|---|---|---|---|
| None | Out of memory in 7 s | Out of memory | Out of memory |
| Readers of large pages take turns at a quarter of the heap | Out of memory | | |
| The pool keeps no array over 1/32 of the heap | Out of memory | Out of memory | Out of memory |
| An ended stream lets go of its last batch | Out of memory | Collects for over 25 s | Collects for over 25 s |
| A closed reader's pages are garbage while its stream ends | 6.9 s, 59 full collections | The same | The same |
| Under `256m`, the old generation is 5/6 of the heap, not half | 6.9 s, 24; up to 37 of 46 MB left after one | 5.8 s | Out of memory in 21 s |
| 16 MB of the heap are set aside before the client gets half | 4.1 and 4.3 s, 22; up to 32 MB | | 8.9 and 9.1 s |

Heap dumps found the third and fourth. `SpellingScan` held its last batch, 320 KB for every section of every file until the commit, so
this was also a limit on the number of files. And the interpreter kept a closed reader alive in its frame while the stream sent a wave.

Only readers of values take turns, and only at their first page over 4 MB. A reader that waited while it held a share could deadlock, and
so could those of `decode`, which stay open until the sections before them are written. Choosing the number of threads from the footer
was not built: it gives only a row group's size, and would slow files with large groups of small pages.

**Failed:** `-XX:GCTimeLimit=90 -XX:GCHeapFreeLimit=10`, to end a hopeless run sooner. It did (10 and 14 s against 21), but it also ended
one of two runs that fitted. So a page near the limit, on a small heap, can still cost many collections before the error.

## Many versions

To find a code's shard, a reader needs its version's count for each shard. Shuffled rows need every version in every batch. The cache
was cleared when it passed an eighth of the client's memory, and then each batch asked the catalog's leader for everything again. No
order of eviction helps with uniform access, and a tighter encoding only moves the cliff.

The counts are now kept in pages of 512 shards, in a `Spool`, so those that don't fit are read from a temporary file. Two million
shuffled rows, 4,096 shards, `--memory 128m`:

| | 250 versions | One version | 250 versions with `1g` |
|---|---|---|---|
| Before | 20.2 s | 4.0 s | 5.2 s |
| After, two runs | 8.5 and 7.6 s | 4.6 and 3.7 s | 6.2 and 4.9 s |

A spilled page still took about 160 bytes, and the cache is still cleared if those pass an eighth of the memory. By arithmetic, a year of
hours on 8,192 shards needed about `--memory 550m`, where it had needed about `18g`. A version is now one entry of 192 bytes, and 12 more for each
page, so that year needs `26m`, which is under the least budget. That too is arithmetic, and `ReadersMemoryTest` checks it at a small size. The file is only a cache. If it can't be written, or one
caller's interrupt closes it, the reader asks the catalog again.

## Long values in `decode`

A batch was 8,192 rows, whatever their length, so 5,000 values of 65,535 bytes ran `decode --memory 512m` out of memory. `Decoder` now
gives up on a part at 4 MB, halves it, and sizes the next by the last. They take 2.3 s with `512m`, and 3.9 s with `64m`.

## What it costs

The 5 million UUIDs with `512m`, three times each in turn:

| | Before | After |
|---|---|---|
| `load` | 4.3, 4.3 and 4.1 s; 6.4, 7.1 and 7.0 core-seconds | 3.9, 4.3 and 3.5 s; 7.5, 7.3 and 6.9 |
| `decode` | 4.3, 3.5 and 4.2 s; 6.5, 6.4 and 6.2 | 4.1, 3.1 and 3.9 s; 6.8, 6.3 and 6.6 |

## What still grows on a node

| What | Heap | Limit |
|---|---|---|
| A load's pieces: one for each writer, shard and wave, in slices of 1/2,048 of the heap (2 MiB at most) | 240 bytes a slice | Refused past 40% of the heap (122,000 slices at `256m`), or less beside other large loads. Writers with more memory make fewer waves. |
| A load from many hundreds of writers or waves | One shard's new strings, unpacked | They must fit. |
| A load that shares many new strings with a rival | Up to 0.4 bytes for each staged string, until a merge | They must fit. |
| Large loads that wait for a slow disk | Threads and buffers, beyond `--memory` | 96 loads at once took 120 MiB more. |
| Shards | 250 bytes a replica, and 800 for each file that it is in | `create` counts 32 KiB for each replica past a dictionary's first 256 on a node. It refuses over about 4,400 at `256m`, 45,000 at `5g`, or 25 million in the cluster. Nodes that join later are not checked, so give all the same memory. |

A refused load of several parts holds its memory for `--abandon-after`. Run it again when `status` no longer lists it.

A request may have an eighth of the heap (16 to 64 MiB). Unfetched answers may take an eighth too, and one connection's half of that. Past that decodes wait, other calls
fail with `UNAVAILABLE`, and clients try again. A caller that moves under 8 KiB a second is dropped if others need its memory.
