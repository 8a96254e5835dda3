# Filters for an index that has outgrown the cache

**Problem.** With half the cache, or after two years, the steady hour took 2.1 and 2.4 times as long as [a year's](cache.md#a-year-old-dictionary). A node's 100,000 new strings ask every run,
so each hour read all of the index that was not cached: 1 to 2 GB. Only about 14,000 of the keys are in those old runs.

## Options

Seconds are the disk's, for a steady hour with half the cache. Those marked † were worked out, and not built.

| | Seconds | |
|---|---|---|
| Keep the small runs, and scan the rest (fa284aab) | 12.9 to 14.0 | |
| One gap for all of a node's reads, where each search now balances its own | 10.4 † | Only if the scan and the strings' small reads overlap perfectly. The scan still grows with age |
| A filter stored in each run | as the last row † | A byte a string on all three replicas, which takes a UUID past 20. Its size can't follow the cache's |
| One filter for all of a shard's old runs † | | A fifth smaller, but a key that passes then reads about 1.5 runs |
| A ribbon filter † | | 30% smaller, but at some 60 ns a string a start would take a minute more |
| **A Bloom filter for each large run, only in the server's cache** | 9.6 to 10.4 | With a sixteenth of the cache for strings, 10.0 to 11.2. No stored format changes, and a node whose index fits has none |

`FilterSizes` gives filters to the largest runs until the index fits, and leaves an eleventh of the cache for the newest strings. A run that is a share s of its shard gets 7.5 + 1.44 log2(1/s)
bits a string, so that about 3% of absent keys pass any. If that is still too much, all get fewer bits. A run takes 20 to 23.

**R4.** Both searches ask the same filter, so it is guarded as a run is. Each 512 bytes have a checksum, which also covers the filter's size and the run's salt. A block that fails it lets every key pass.
While it is built, each entry must pass the copy in the cache, and those that pass must make the run's sum. `OutgrownCacheTest` flips bits in the cache, in the size, and before the checksum.
The storms' dictionaries are too small to need filters, so some seeds keep one in place of every run (`FoldPolicy.onlyFilters`), and `CachedPairsTest` has one plant.

## Its gain

`bin/aged-hour --nodes 4 --writers 4 --cache 0`, on 4 cores of a busy machine, with the two commits in turns on one dictionary. Every code was checked.

| | fa284aab | 2dd7767d |
|---|---|---|
| Half the cache (`--days 365 --shrink 50 --node-cache 1536`): steady | 15.5, 16.3, 15.2 | 12.1, 11.7, 11.4 |
| Worst | 25.2, 24.6, 24.4 | 25.3, 25.0, 24.8 |
| Two years (`--days 730 --shrink 75 --node-cache 3072`): steady | 16.4, 17.8, 17.1 | 11.6, 12.4, 12.6 |
| Worst | 29.5, 29.5, 28.7 | 30.4, 31.2, 29.9 |

**The worst hour loses 1 to 4%.** Its 80,000 returning strings are in the old runs, and fewer of those are cached whole.

With half the cache, a traced steady hour made 8,500 reads of the index (326 MB) and 20,000 of strings (832 MB). A new string takes 0.047 reads. A scattered pinned encode takes 1.8, and a decode 0.99.
A restart is ready after 25.5 s, since it reads the whole index to build the filters. None of those three was measured without filters.

**One full-size shard** (`ShardBenchmark DIR MIB 6104 8759 6104 6104 2000`, once each): with its 192 MiB of the cache, a hit takes 1.007 reads and a miss 0.012. With 96 they take 1.88 and 0.046.
Building the filters then costs 41 ns a string, in cold code. That is 36 s of one core for a full-size node, on top of the reading, and twice that after two years. The rig's wait for ready hides it.

## Wrong guesses

- **The model said 8.9 s.** It gave the newest strings all the room that the filters left, but a month's runs need theirs too.
- **Filters would also help where the index fits,** by making room for strings. With a third of the 3 GB for those, a year's steady hour took the disk 6.1 to 6.4 s, against 5.6 to 5.9.
  100 MB saves about 0.26 s as index and 0.2 to 0.3 as strings, so the split is near its best.

## On dense nodes

Two things changed later, for nodes with [old levels](old-level.md).

**Sizes go by a price.** A key asks only one slice, so the rule of bits by a run's share no longer fitted. Now a byte of cache has a price in reads, and each run takes the cheapest of being whole, having a filter, or having nothing.
The aged hours don't notice. On one dictionary, a steady hour made 17,850 and 18,150 reads, and with the old rule put back 17,450 and 17,950. Its gain on slices was not measured alone.

**Filters are built after `/ready`,** on half of the cores, and an index file's last check stands until then. A scaled-down dense node was ready after 5 to 10 s, where f77c00bd took 52.
A full-size shard's filters take about 40 core-seconds, against a goal of 25, which is five minutes for a machine's 43 shards. Half of that is setting each entry's bits, and testing them again.
Unrolling those loops, or going through a block's entries once for each bit, gained nothing that showed on a busy host: 11 to 15 ns an entry each way.

## Left

- A stand-in has no filters, so each new string costs it a read, or it scans its shards' young runs.
- After a merge of runs or a fold, the new ones are read once more for their filters. Until then their keys go to the disk.
