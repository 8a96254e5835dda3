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

### Against the targets

These are from the last build, or the one before it. Cells with three figures are reads; GB; core-seconds.

| | Target | Measured | Floor |
|---|---|---|---|
| The worst hour with 1,340 MiB | 130,000; 0.8; 4 | 101,000; **1.03**; **4.2** | 78,000; 0.32; 1.1 |
| With 323 MiB | 180,000; 1.4; 5 | 136,000; 1.01; 4.5 | The same |
| With 96 MiB and no filters, as a stand-in | 180,000; 1.4; 5 | 141,000; 1.30; 4.8 | The same |
| A pinned encode in those two, reads a key | 2.3 | 1.9 | 1 |
| Ready after a restart | 5 s | 3.2 to 4.5 s | |
| An hour that comes at once, in seconds of the disk | 1.5 times the usual | **1.6 times** | |
| A lost slice: loads wait | 10 s | 8, 9.2 and 9.6 s; **12.6 and 15** on a busier host | |

- **The bytes are over because the reads are under.** The cache reads across gaps until the disk's two limits are even. The target's counts would take 18.6 s of the disk, and these take 14.8.
- **Core-seconds** ranged from 3.3 to 4.8 over 19 such hours, and fell as the JIT finished. In a profile, reads of the disk took 42%, the searches 26% and the JIT 7%. No method took over 3% but the copying of pages, with 13%.
- **An hour at once** has no filters and no cached slices, and their building reads beside it: 152,000 reads, 1.65 GB and 14 core-seconds. Even the first hour after that work takes 9 core-seconds, as the code is compiled. A machine pays that once for all of its shards.
  It took 24 s with only the disk capped, and 50 s when the node was also held to one shard's 0.28 cores.
- **A lost slice** was timed at a start, with no cap, so it shared four cores with the JIT and the building of filters. The first hour ended 15 to 23 s after the start, where it took 7 s with nothing lost.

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
The heap was 16 to 38 MB in all runs with a level, and 33 MB for a tenth as many mixed ids.

**Searches that take turns.** The second search looks at the pages that the first one read, and a search holds those in a 32nd of the cache's size, shared among the threads.
With little cache that is fewer pages than a wave has keys, so the second search read the slices again. An hour of new strings alone showed it: with no filters it made 92,000 reads for 98,000 keys, where neighbouring pages should have halved that.
Now each search takes only as many keys at a time as it can hold pages for.

| Cache | Before: reads; GB; core-seconds | After | New strings only, reads |
|---|---|---|---|
| 96 MiB, with no filters | 188,000; 1.72; 6.4 | 152,000; 1.20; 5.4 | 92,300 → 46,000 |
| 323 MiB | 141,000; 1.37; 4.9 | 136,000; 1.01; 4.4 | 35,400 → 24,100 |
| 1,340 MiB | 102,000; 1.00; 3.8 | 108,000; 0.87; 3.6 | 5,000 → 4,900 |

With 1,340 MiB the disk's time rose from 14.6 to 15.4 s, since reads in different turns can't be joined. The first form allowed a page for every young run, though cached ones need none. Leaving those out took it from 15.5 to 14.8 s.
A whole dense machine has room for about 280,000 pages in each search, so its turns are whole waves.
Giving a search more heap would have mended only the benchmark. Shards with no level don't take turns: a key asks a dozen runs there, and short turns would cut the passes through them into small reads. That was reasoned, and not tried.

**A lost slice, rebuilt alone.** With runs alone, the node that lost its oldest index file was ready after 413 s, and its start took 531 core-seconds and read 38 GB. With a level, one that lost a slice was ready after 19 s, and took 81 and read 13 GB.
Both ran beside the whole test suite, and both counts include the filters and an hour. What gathering the slice's strings on several threads gained was not measured by itself. Their merge still has one thread.

**Folds at once.** After an upgrade or a repair, a dense machine has 43 served shards to fold. One at a time, that would take 43 times 145 s, and an hour's load takes up to 56 s of the disk meanwhile.
A node now folds on half of its cores, as far as its disk has room. Two shards of 30 million strings took 6.8 s together and 13.6 s in turn, once each. On 12 cores it works out to 20 minutes in place of 104, which was not timed. The simulator reached it in 10 of 200 seeds.

### Other states of the shard

These were measured before the searches took turns, with 1,340 MiB unless it says otherwise.

| | Reads; GB; core-seconds | Disk |
|---|---|---|
| Just folded | 102,000; 1.00; 3.8 | 14.6 s |
| With 26 million strings in young runs, which is the mean | 105,000; 1.03; 4.0 | 15.0 s |
| The same with 96 MiB | 190,000; 1.95; 6.8 | 27.9 s |
| Beside a fold, with its reads, once | 107,000; 1.13; 5.7 | 16.1 s |
| Right after that fold, with no filters yet, once | 148,000; 1.52; 6.6 | 21.7 s |

On a later build, an hour beside the rewriting of 20 pack files took 111,000 reads and 15.9 s, against 15.5 s. A rig shard has one replica, so it has no hour beside a repair.

The table's last row is one shard of a machine's 43. That fold added 41 million strings. Less the hour, it read 5.9 GB, wrote 3.0 and took 52 core-seconds. Its floor is the new level's 2.6 GB.
The shard's first fold read all 858 million strings, and took 145 s on one thread.

Mixed ids ran at a tenth of the size, with a tenth of the cache and the disk, after the searches took turns. Their hour took 16.7 s of the disk, and 25.9 s with no filters, against 15.4 and 21.7 s for UUIDs.
A pinned encode took 1.7 and 1.8 reads a key. Their keys vary in length, so a search reads from the last offset that the slab's contents record, and not from the key itself. The smaller cache may add to the gap.

## Stretch numbers as digits

The level took a UUID from 18.6 bytes to 19.09, and the release had promised 19. An entry is 8.25 bits of fingerprint and a stretch's number, which took 14 bits though 8,760 stretches need 13.1.
A slice now stores up to four numbers as the digits of one (`ValueGroups`), in 13.25 bits each after a year, and 15.67 in place of 16 after five. Just under a power of two it gains nothing.

The rig shard's 16 slices were deleted, and the node rebuilt them: 2,411 MB against 2,495. **A UUID takes 18.99 bytes,** of which 2.84 are index, and every code of the next hours was checked. What the divisions add to a fold was not timed.

| Weighed | Why not |
|---|---|
| Half as many slices | It saves a bit, but doubles false matches and the wait for a lost slice |
| A shorter header for each page | Four bytes are 0.02 a string |

## Faults that cost more than they had to

**A lost slice.** In a profile at a start, building filters took 37% of the workers' time while the slice was rebuilt. Background work now gives way to that as it does to a load.
In turns on the full-size shard and four busy cores, the slice took 5.9, 4.9 and 4.5 s, against 5.4, 5.8 and 4.8. The node had then used 15 to 19 core-seconds, against 18 to 22. So the gain in time is within the noise.
With other benchmarks on the same cores it took 5.4 to 7.6 s, against 5.1 to 10.4, and the first hour ended 12.7 s after the start. Two seconds are the merge's one thread, which was left.

**Bad slices in a fold.** The damage ended the fold, which then read the young strings again, and wrote again every slice before the bad one. It now has that slice rebuilt, and goes on. With all 16 bad it writes each twice.

**Bad slices in a search.** A search gave up after eight faults, so that a disk which spoils all that is written can't hold it for ever. With more bad slices the load failed, and waited to try again.
A run that was there when the first fault came can fail only once, so those no longer count.

## What was not shown

No real shard of over 2^32 strings was loaded or folded, since it would take 80 GB. `LevelOutlineTest` places strings past that rank in a real outline, and `HighRanksTest` finds strings there through a level and a young run, in a chain that repeats one slab.
