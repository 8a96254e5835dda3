# The node's own cache

**Problem.** At 45 days an hour took 172 to 310 s on common cloud volumes, where the disks allow about 5. Pack files were mapped, so the kernel decided what stayed in memory. Its cache
filled only by misses of 4 KiB, spent room on the two thirds of the replicas that a node doesn't serve, and could be taken by other work. Five classes guessed at its state.

## The design

`storage/cache`, under every read of a pack or an index file. It replaces [mapping](beyond-memory.md), and [the reading back](direct-io.md) of new files.

| Part | Choice | Why |
|---|---|---|
| `PageTable` | Frames of 4 KiB in one anonymous mapping. A reader copies, then checks that the frame was not reused | A hit takes no lock and writes nothing. A table for each file would grow with the dictionary; this one takes 0.8% of the cache, on the heap |
| `EvictionOrder` | Up to 61/64 is *kept*, at least 1/32 is for pages *asked* for, and 1/64 for *spare* ones | Merges and copies push out nothing that lookups use, and lookups nothing that the next load needs |
| `Warming` | Says what is kept: the served shards' indexes, then their newest strings. It runs at the start, and after files change | One rule covers restarts, merges and moves |
| `ReadPlan`, `DiskRates` | Closes gaps, smallest first, until operations and bytes take equally long. The rate between them is learnt, within 4 to 256 KiB | A volume has two limits, and the tighter decides. A dense batch becomes a scan with no special case |
| `DiskQueue` | 32 reads and writes at the disk, or [up to 128 at a quick one](quick-disks.md). Loads and reads take turns, then repair, then upkeep, which gets 256 KiB for each 128 reads at worst | A lone read doesn't wait for a load's thousands |

A page is checked as it is copied out. One that fails is read again, so a flipped bit costs one read. A node can now also write a damaged file again from its cache.

## The first figures

All are from the aged rig with 4 nodes and 4 writers on 4 cores of a crowded machine, so counts are firm and seconds less so. Reads and MB are the median node's, at full size.
Every code was checked. The runs are few, and were not alternated.

**The cache alone, under the old search and the old strikes** (45 days, at 1/32; 3 GB of cache against 4 GB of page cache):

| | Mapped (03969901) | Cache (93fadb9c) |
|---|---|---|
| A usual hour | 49.5 s, 4 strikes, 134,000 reads | 4.6 and 4.6 s, none, 6,300 reads |
| From a restart to ready | 6.5 s | 26.4 and 26.9 s, for 3.1 GB: the disk's floor is 23.6 |
| The hour after it | 164.5 s, 5 strikes, 352,000 reads | 5.1 and 4.5 s, none, 4,800 and 5,300 reads |

**A year old, with the new index** (at 1/128; 55 GB a node, of mixed ids):

| | Seconds | Reads | MB | The disk's time for those |
|---|---|---|---|---|
| The worst hour | 31.0, 30.3, 30.4, 30.1 | 69,000 to 72,000 | 2,900 | 23 to 24 s |
| The same with no gap closed | 50.0, 51.2 | 119,000, 115,000 | 1,200 | 39 s |
| The steady hour | 14.7, 15.8 | 32,000, 31,000 | 1,200 | 10.7 s |
| After a restart, and 31 s until ready | 29.7, 30.1 | 68,000, 69,000 | 2,840 | 23 s |
| The same with no warming, and 6 s until ready | 53.8, 54.1 | 128,000, 129,000 | 5,150 | 43 s |

The targets were 16 and 6 s. Both limits of the disk are reached at once, so another gap would not do better: an hour's returning strings lie all over 15 GB, and the index leaves about
0.4 GB of the cache for them. The rest of the time is the rig's processor time and its writes, which are not scaled.

**With everything in memory** the cache is 4.9% of the nodes' profile (a first load and nine standard hours at a tenth of the size). Lookups' hits are 1%, and taking in what is written 2.2%.
At a twentieth of the size, three runs each in turn, the nodes' median hour took 3.2, 3.3 and 2.7 core-seconds mapped, and 4.0, 3.7 and 3.5 with the cache: a loss, in noisy runs.
Memory that is touched for the first time is part of it, which the kernel's reading back got from the disk for nothing. In a C program, 16 threads that filled a fresh GB took 1.8, 2.3 and 0.7 core-seconds,
and 0.8, 0.7 and 1.5 if one thread took it first. So `Warming` now takes the next load's memory ahead. That was not timed in the product.

## Wrong guesses, and what was not built

- **Pinning a batch's pages** was planned. A fetched page goes to the back of its queue and stays until an eighth of the cache has been filled again, which does the same with no write on a hit.
- **Ranking pages by their kind** (93fadb9c: indexes over strings, each by use) gave the same figures above. But small reads ask other replicas too, and between two hours they would have replaced what the load needs.
  No rig shows that; `CacheTest` does. Clients of a large dictionary now also ask only a shard's server.
- **The heap's smaller share** (192 MiB and a quarter of `--memory`) makes G1's regions smaller, so extents become huge objects. Regions of 8 MB cut the concurrent cycles from 48 and 124 to 15 and 10,
  with no gain in time that these runs could show.
- **The least cache on top of the old heap** took nodes of `256m` to 273 MiB. With a heap of 144 MiB they peak at 245. Those of `384m` peak at 375, and of `1g` at 989.
- **Dropping the copies of shards that a node doesn't serve** would spare two thirds of the fresh memory that a young dictionary's hour touches. They stay, since they make a stand-in warm.

## Rereading at a restart

A shard that has moved away leaves slabs in files that other shards still use. Each restart found them again, and had a holder read the whole shard from its disk before letting them go (R8): 7 GB a node in one trace.
That now waits until it would free a file, or the disk is short of room. Storing which slabs were released was rejected, since they can be the only copy after the catalog has lost a move.

## A year-old dictionary

### The floor

A node serves 15.5 GB of mixed strings and 2.5 of index. R3 has it read every returning string that is not in memory. For n strings scattered with a mean gap g, closing the gaps
under xg leaves n·e^-x reads, and the best x makes operations and bytes take equally long.

| Distinct returning strings, on 250 nodes | A node's | Reads | The disk's seconds |
|---|---|---|---|
| 32 million: the rig's `usual` hour, whose Zipf draws repeat less at its small scale | 127,000 | 63,000 | 21 |
| 20 million: the standard hour's, from which the targets were worked out (`worst`) | 80,000 | 44,000 if each string takes one page; 46,000 at the 10 KB that mixed ids take | 14.7; 15.3 |
| The same, of which 60% were seen in the last day and 25% in the month (`steady`) | 23,000 to 27,000 miss, in a model | | 4.9 to 5.4 |

An hour with no read takes the rig 0.9 s, so the targets of 16 and 6 s leave nothing above the floor. [They are missed](../docs/performance.md#an-aged-dictionary-on-slow-disks).

### Where a year's hour goes

Each disk's counters and the writers were sampled every 20 ms, in six steady hours of 6.9 to 7.9 s on busy cores. On quieter ones, at ca9c8bb7, three took 6.4 to 6.6 with the same reads.

| Seconds | |
|---|---|
| 0.65 to 0.85 | The rig's writers start cold and read their files. No string is known yet, so nothing can be read |
| 5.5 to 6.5 | The busiest disk is at its limits |
| 0.1 to 0.2 | Staging and the commit |
| 0.3 to 0.6 | The writers write their files, take turns at the folder's log, and exit |

A steady hour plans 16,200 reads (613 MB), all of strings, and a worst one 46,300 to 46,900 (2,000 MB), where the floor is 46,000. No search made a read that it had not planned.

| Tried or weighed | The median disk's seconds, in five steady hours |
|---|---|
| As it is | 5.6 to 5.9; and 5.5 to 6.1 at fa284aab |
| Pairs in 1/32 of the cache, not 1/20 | 5.8 to 6.0 |
| [Filters](filters.md) for the oldest runs, and twice the room for strings | 6.1 to 6.4 |
| Carrying a plan's unused bytes over to the next (not built) | 4% less, but only because the rig's plans have 20 reads where real ones have 1,000 |
| Shorter fingerprints (not built) | A gain only in the rig, whose shards have a fiftieth of the strings. At full size a bit saves what its false matches cost |
| Reading sectors, not pages (not built) | 3% less, worked out. Java's direct reads must be aligned to 4 KiB |
| Storing strings in hash order across versions (not built) | 3.3 in the prototype's model, and the worst hour hardly changes. It rewrites the only copy at each merge, and decodes an old hour in 20 s |

A full-size node also has about 1,300 false matches an hour that the rig lacks, which would add up to 0.4 s.

### From the first figures

**Much of the way from 31 and 15.6 s is measurement, and no gain.**

- Those hours had 32 million returning strings. The old steady hour (now `recent`) also drew strings that first *appeared* lately, and not ones *seen* lately, so pairs could gain nothing in it.
- The kernel rounds a cap down to whole operations in 100 ms. Plain direct reads got 2,616 a second at `--shrink` 128 or 64, and 3,077 at 60.
- An hour's 70 or so writes don't shrink with the data. At 128 their cap makes them take 2.5 s.

### Each change

Four nodes at `--shrink 60`, on 4 cores of a busy machine. These are the median disk's seconds for single hours, since wall times varied with the host. The runs were not alternated.

| | Worst | Steady |
|---|---|---|
| Before (e643b7bf). The wall times were 20.9 and 20.1; 13.1 and 12.5 | 16.5, 17.1 | 8.2, 8.3; the busiest disk 10.7, 9.9 |
| After, with the same index. They were 19.5 and 19.0; 8.6 and 8.7 | 16.2, 15.9 | 6.3, 6.2; the busiest 6.5, 6.3 |
| With the index built again in its denser pages, at 2.7 bytes a string | 15.9 | 5.9, the median of 20 |
| That, with no pairs | | 7.4, 7.0, 7.2 |
| That, with the former shares of 1/8 and 1/16 | | 7.0, 6.8, 6.6 |
| Half the cache, before `HeldPages`, small runs first and the denser index | 33.3 | 18.8 |
| With those three, which were not timed apart | 21.1 | 12.8 |

- **Fetching in steps** (`LaterReads`). A search used to need room for all of its pages, or else was cut by hash, which parts neighbours. It is now planned whole, and a miss reads the next step. That freed a seventh of the cache.
- **Warming by age.** A merged slab was warmed from its oldest end. Plans also close exactly the smallest gaps now. Neither was timed alone.
- **Pairs** (`PairTable`). In the model, any size from 50 to 400 MB gave 5.3 to 5.5 s, against 6.7 with none: a day's strings are all that matter. Admitting only those that had cost a read gained 0.1 s, and
  packing them would gain as little, so neither was built. New strings are not admitted, because their segments are kept, at a third of the bytes.
- **`HeldPages`.** Where the index doesn't fit, the second search read it all again.

Three of those 20 steady hours had about 100 more reads a node, which the rig multiplies by 60. They came seven or eight hours apart, as merges of small packs do, and at 45 days too. A later trace showed
such a merge, which starts at the commit and reads the packs of shards that the node doesn't serve.

A pair's owner is one dictionary's holdings, which a drop, restore or `resume` closes. An erasure or a doubt closes it too. A keyed hash in place of the owner's exact number would have
let two dictionaries' pairs meet by chance. Only loads ask the table, so `verify` can't be fooled by it. Four plants guard it.

A bit that flipped in a code on the heap, between a search and the entry's checksum, would have been repeated for as long as the string kept returning. A search now notes each code a second time as it
finds it, mixed with the string's hash. An entry is read back under its checksum and compared with that before it enters the table. If they differ the request fails, so that load's answer is guarded too.

### Wrong guesses

- **Lookups need little room in any cache.** With 8 of 64 pages, `SlowDisksTest`'s usual hour fell to 8.4 s, but its stand-ins thrashed. A third still failed. Tiny caches now give lookups up to half.
  A page that is cached when a search plans can still be gone when it is used.
- **That test's strike of a node twice as slow came from the cache.** It failed without these changes too: at twice, `Stragglers`' two estimates are equal. It now needs a margin of 1.5.
- **Going second is enough for background work.** With `verify` running, the worst hour took 26.0, 19.4 and 29.5 s. Its lookups ran as a load's do. It also needs the index of shards that the node doesn't serve, hence `keepDuring`.
  With both changes the hour takes 1.12 to 1.20 times as long as without `verify`.
- **While reads wait, the disk is at a limit.** `DiskRates` also learnt from background reads that waited only because they give way. In `DiskQueueTest` that made an operation worth 256 KiB in place of 43.
  It showed as three worst hours of 23 to 26 s, with fewer and longer reads, in a run that left no log of it. In the rig a second cause remains: a long merge between two hours runs uncapped, and
  a node that learns from it needs 4,096 reads to forget. That is 1.4 s at full size, and five or more of the rig's hours, [unless it sticks](aged-hours.md#a-wrong-price-for-an-operation).

## Ranked writes, and the heap

Each block of a bulk file takes its turn in `DiskQueue`. A load writes one block at a time and so seldom waits there. Lower work therefore rests seven times as long as each write that it made beside higher work.
That wait doesn't count as a hung disk.

**Ranking by itself,** a year old, against a build in which all disk work ranks as a load's and merges never pause. The runs were not alternated.

| An hour | Alone | Ranked | Unranked |
|---|---|---|---|
| Worst, beside `verify` | 17.4 to 18.1 | 20.4, 20.6, 20.4 | 38.6, 24.4 |
| Steady, beside the year's largest merge | 7.2 to 7.3 | 8.1, 8.1, 7.7 | 8.1, 7.9 |

A merge has only a read or two under way beside a load's 32, so ranks add nothing there: it is the merges' small size that keeps the hour even. The year's largest is four packs of 170 MB, and
[188 MB of index](index-runs.md#a-year-old-shard). `merging` has every node merge as much in a second dictionary. In the hour they get no further than reading it, so the rests after writes are still untimed.
Beside a merge twelve times as large, a steady hour at two years took 14.3 s, against 11.6 to 12.6.

Candidates, pieces, searches and merges each had a share of the heap, together well over all of it. They keep those as limits, and draw on one `HeapBudget` of five eighths. One search and one merge can always run.
The sizes of searches and merges are estimates. Pinned reads, repairs and slabs' contents are bounded by threads and soft references, and are not in it.

## Next

- Three of a node's 16 shards are searched twice, since their first searches start before all writers have arrived. Reading to the end of 256 keys costs another 1.5%.
- Pairs are lost at a restart, and all of a dictionary's at any erasure. A backfill of old strings pushes them out.
- A stand-in's shards are not kept, however long it serves them.
- `DiskRates` learns only from 256 queued reads in a row, which the rig's small nodes seldom have. Its first guess is the rig's disk. It corrects a figure only if it sees reads on both sides of it, or [the disk slows](aged-hours.md#the-price-came-from-the-start).
- A merge reads its slabs' contents at a load's rank.
- A search that must build a run or check a slab reads as upkeep does, and so waits behind other searches.
