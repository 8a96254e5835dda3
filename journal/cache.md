# The node's own cache

**Problem.** At 45 days an hour took 172 to 310 s on common cloud volumes, where the disks allow about 5. Pack files were mapped, so the kernel decided what stayed in memory. Its cache
filled only by misses of 4 KiB, spent room on the two thirds of the replicas that a node doesn't serve, and could be taken by other work. Five classes guessed at its state.

## The design

`storage/cache`, under every read of a pack or an index file. It replaces [mapping](beyond-memory.md), and [the reading back](direct-io.md) of new files.

| Part | Choice | Why |
|---|---|---|
| `PageTable` | Frames of 4 KiB in one anonymous mapping. A reader copies, then checks that the frame was not reused | A hit takes no lock and writes nothing. A table for each file would grow with the dictionary; this one takes 0.8% of the cache, on the heap |
| `EvictionOrder` | Up to 13/16 is *kept*, at least 1/8 is for pages *asked* for, and 1/16 for *spare* ones | Merges and copies push out nothing that lookups use, and lookups nothing that the next load needs |
| `Warming` | Says what is kept: the served shards' indexes, then their newest strings. It runs at the start, and after files change | One rule covers restarts, merges and moves |
| `ReadPlan`, `DiskRates` | Closes gaps, smallest first, until operations and bytes take equally long. The rate between them is learnt, within 4 to 256 KiB | A volume has two limits, and the tighter decides. A dense batch becomes a scan with no special case |
| `DiskQueue` | At most 32 reads at the disk. Loads and reads take turns, then repair, then upkeep, which gets one read in 128 at worst | A lone read doesn't wait for a load's thousands |

A page is checked as it is copied out. One that fails is read again, so a flipped bit costs one read. A node can now also write a damaged file again from its cache.

## Figures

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
- **A cache of pairs** is not built. The benchmarks draw each hour's old users afresh, so it would gain nothing there. It needs a trace of real returns.
- **The heap's inner shares** (`Machine`) still add up to more than the heap. Only the split between heap, cache and JVM is one budget.
- **Writes are not ranked.** Merges are paced as before.

## Next

A year's hour needs fewer reads, which means more memory for strings: a smaller index, or pairs. A search should cut a batch at `Cache.batchPages`; past the room for it, pages are read one by one, which small nodes feel.
`DiskRates` starts from a cloud volume's figures, and learns only from 256 queued reads in a row. On a simulated disk far slower in bytes, some nodes searched five to ten times slower than others; that is the likely cause, and was not traced.

## Rereading at a restart

A shard that has moved away leaves slabs in files that other shards still use. Each restart found them again, and had a holder read the whole shard from its disk before letting them go (R8): 7 GB a node in one trace.
That now waits until it would free a file, or the disk is short of room. Storing which slabs were released was rejected, since they can be the only copy after the catalog has lost a move.
