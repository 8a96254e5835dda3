# One old level for each shard, in slices

## The problem

After a year of hourly loads, one of 256 shards has 858 million strings, and its index of 2.3 GB does not fit the 1,340 MiB of cache that is its share of a dense machine.
The index was runs of at most 2^26 entries, and three things went wrong with that:

- Every key asked every run, so a key cost a read for each of 13 or more runs whose filter it passed, and a node with no filters read the whole index twice for each load.
- A fingerprint had 32 bits whatever the shard's size. A new string matched some entry one time in five after a year, and about once after five years.
- Runs followed one another by rank, so the loss of the oldest file dropped them all.

## The design

[The manual](../docs/architecture.md#the-old-level) describes it. The choices were these.

- **A slice is an ordinary run.** Its fingerprint is the 32 bits after those that choose the slice, so pages, pairs, filters, checks and files needed no second form.
- **The outline is an index file with no runs,** so it is named, checked, retired and deleted as the others are.
- **Fences are at every 256th rank of the shard,** and not of each stretch. A stretch then needs no pointer to its fences, and a fold only appends to both tables.
- **A slice's guide is in its own file,** and not in the outline, so a rebuilt slice changes nothing else.
- **The level is asked last,** after the young runs' matches have been compared. A string that returns within weeks then never touches the disk's index.
- **One merge takes all of a slice's sorted batches.** The plan had 64 at a time, which would have written them twice. The inputs share 16 MB of read-ahead instead.
- **A fold takes the chain afresh for each slab.** One that held its chain for minutes would keep open the files that an erasure has replaced.
- **A fold needs no erasure of its own.** A level has only bits of hashes, which a tombstone keeps too.
- **A level that lacks a slice covers nothing.** A search rebuilds the slice, or, on a full disk, looks through the segments as it does with no index.

## Results

A *rig shard* is one of 256 after a year: 858 million UUIDs in 8,760 versions, made by [`bin/bench dense-shard --capped`](../docs/benchmarks.md#dense-nodes). Its worst hour has 98,000 new strings, and 78,000 that return from any time.
The node's disk was held to 7,000 reads and 70 MB a second. *Disk* is the seconds that the counts take at those rates. Every code was checked.
All runs had four cores of a busy virtual machine, so counts repeat within a few percent and core-seconds do not. Cells are medians of two to five hours.

### What each change gained by itself

**The level.** One build ran on the same strings before and after their fold. `-Dpermacode.sliceEntries=2147483647` kept the 22 runs from being folded.

| | Runs alone | With the level | Floor |
|---|---|---|---|
| 1,340 MiB: reads; GB; core-seconds | 142,000; 3.9; 10.2 | 108,000; 0.87; 3.6 | 78,000; 0.32; 1.1 |
| Its disk | 56 s | 15.4 s | 11.1 s |
| 323 MiB: reads; GB; core-seconds | 156,000; 7.4; 18.4 | 136,000; 1.01; 4.4 | The same |
| Its disk | 105 s | 19.4 s | 11.1 s |
| New strings only, with 1,340 MiB: reads | 53,600 | 4,900 | 0 |
| A pinned encode with 323 MiB, reads a key | 4.1 | 1.9 | 1 |
| Live heap with 1,340 MiB | 105 MB | 30 MB | |
| Bytes a string, and the index's part | 18.6; 2.50 | 19.1; 2.94 | |

The level costs 0.44 bytes a string. Those are the four further bits of each fingerprint, which take a new string's false matches from one in five to one in eighty.
The heap was 20 to 38 MB in all runs with a level, and 33 MB for a tenth as many mixed ids.

**Searches that take turns.** The second search looks at the pages that the first one read, and a search holds those in a 32nd of the cache's size, shared among the threads.
With little cache that is fewer pages than a wave has keys, so the second search read the slices again. An hour of new strings alone showed it: with no filters it made 92,000 reads for 98,000 keys, where neighbouring pages should have halved that.
Now each search takes only as many keys at a time as it can hold pages for.

| Cache | Before: reads; GB; core-seconds | After | New strings only, reads |
|---|---|---|---|
| 96 MiB, with no filters | 188,000; 1.72; 6.4 | 152,000; 1.20; 5.4 | 92,300 → 46,000 |
| 323 MiB | 141,000; 1.37; 4.9 | 136,000; 1.01; 4.4 | 35,400 → 24,100 |
| 1,340 MiB | 102,000; 1.00; 3.8 | 108,000; 0.87; 3.6 | 5,000 → 4,900 |

With 1,340 MiB the disk's time rose from 14.6 to 15.4 s, and varied from 14.7 to 15.8 between hours. A whole dense machine has room for about 280,000 pages in each search, so its turns are whole waves, or halves of them.
Giving a search more heap would have mended only the benchmark. Shards with no level don't take turns: a key asks a dozen runs there, and short turns would cut the passes through them into small reads. That was reasoned, and not tried.

### Other states of the shard

These were measured before the searches took turns, with 1,340 MiB unless it says otherwise.

| | Reads; GB; core-seconds | Disk |
|---|---|---|
| Just folded | 102,000; 1.00; 3.8 | 14.6 s |
| With 26 million strings in young runs, which is the mean | 105,000; 1.03; 4.0 | 15.0 s |
| The same with 96 MiB | 190,000; 1.95; 6.8 | 27.9 s |
| Beside a fold, with its reads, once | 107,000; 1.13; 5.7 | 16.1 s |
| Right after that fold, with no filters yet, once | 148,000; 1.52; 6.6 | 21.7 s |

The last is one shard of a machine's 43. That fold added 41 million strings. Less the hour, it read 5.9 GB, wrote 3.0 and took 52 core-seconds. Its floor is the new level's 2.6 GB.
The shard's first fold read all 858 million strings, and took 145 s on one thread.

Mixed ids ran at a tenth of the size, with a tenth of the cache and the disk, after the searches took turns. Their hour took 16.7 s of the disk, and 25.9 s with no filters, against 15.4 and 21.7 s for UUIDs.
A pinned encode took 1.7 and 1.8 reads a key. Their keys vary in length, so a search reads from the last offset that the slab's contents record, and not from the key itself. The smaller cache may add to the gap.

## What was not shown

No real shard of over 2^32 strings was loaded or folded, since it would take 80 GB. `LevelOutlineTest` places strings past that rank in a real outline, and `HighRanksTest` finds strings there through a level and a young run, in a chain that repeats one slab.
