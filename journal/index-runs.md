# An index that is built from the strings

## The problem

Each slab had its own filter and sorted fingerprints. On a year-old shard a returning string cost two reads, the index took 6 to 10 bytes a string, and
searches stayed quick only because strings were merged, up to 36 GB at once. [Beyond memory](beyond-memory.md) has the hours that this gave.

## What was built

A shard's index is a list of *runs*. Each covers whole segments, by rank, in Elias-Fano pages of 512 bytes. [The stored format](../docs/storage-format.md#index-files) has the layout.

| An entry leads to | Used for | Bytes a string |
|---|---|---|
| The string with its own number | One segment, which is sorted already | 1.8 to 2.8 |
| A rank | Merged runs, while the served strings fit the cache, or are long | about 4.4, worked out |
| A *stretch*: one segment, or tiny ones of 256 strings together | Merged runs otherwise | 2.9 at 6,104 strings a segment |

The plan was `rank >> 13`. Such a group cuts across segments, so a hit had 1.5 places to look, and 16 with tiny versions. A stretch has one, for the same bits. Fences
then leave 256 strings, and interpolation a few. Reads are planned for 32 on each side of the first guess.

A run counts only as far as the chain vouches for it. Each stretch ends with the shard's digest. If that lies inside a merged slab, the rest of the slab must take it to
the slab's own. That one rule covers restarts, lost histories, and an index that is ahead of a reader's chain. Dropping what is ahead would have been simpler, but a pinned read
just after a start would then have thrown a year's index away.

Strings with no run yet are searched where they lie. A search builds the run once such searches have cost as much as that will. So a pinned read just after a large commit doesn't wait,
and a full disk still answers. The rebase uses no stored index, so the other replicas' can stay on their disks.

The second search moved from staging to the offer, where its pages are still cached. That opened a hole: a string that changes after it is hashed fails both comparisons, and
its sound packed form is then staged. So the second search hashes again each string that it compares, and makes the misses' digest itself.

## A year-old shard

`ShardBenchmark DIR 400 6104 8759 6104 6104 100`: 8,760 versions and 53 million UUIDs, written and merged hour by hour on a real disk, with every code checked. Reads are of the
disk, one key at a time, with only the index cached.

| | Target | Measured |
|---|---|---|
| Reads for a hit; for a miss, with both searches | 1.05; 0.03 | 1.009; 0.012 and 0.013, in two runs |
| Index, bytes a string | under 3 | 2.92, in 11 runs |
| All files, bytes a string | 20 | 19.05 |

Each run draws its own ratio for merging, so shards merge in different hours. A model of that rule on a node's 49 shards writes 3.4 MB of index in the median hour of the
year, 6.6 on average and 188 in the worst. Mixed ids, an index that outgrows the cache, and the first start at this size were not measured.

## The young hour

The nodes' core-seconds for the standard hour on 32 quiet cores, with the rests between hours. These commits also differ in the cache, the group search and the writer.

| | Runs | A usual hour | Mean of nine, with merges | Wall: median; worst |
|---|---|---|---|---|
| 696cab0f, the old engine | 2 | 27 to 37 | 45, 45 | 3.03, 2.92; 6.6, 6.8 |
| 97f2b53a, the first switch | 3, of four hours | 49 to 53 | | 2.7 to 2.9 |
| 54d1a6db | 1 | 30 to 43 | 38 | 2.34; 2.62 |

**So a usual hour is still a fifth dearer, and only the mean is cheaper.** Three replicas now unpack, hash and index each new string, where one did.

At a tenth of the size, on 4 busy cores and in turns, eight hours cost the nodes 43.4, 33.4 and 38.0 at 5d317dcd, against 48.8, 46.2 and 48.4 just before the switch. The median hour
cost 4.9, 3.6 and 4.4, against 3.4, 3.3 and 3.2.

| Change | Its gain, on 4 cores of an overloaded machine, in single runs |
|---|---|
| The switch alone, at a tenth of the size | A loss: 3.8 became about 5 |
| Merges of strings capped at 256 MB | Not enough: 109 for 16 hours, against the old engine's 97. Packs of 40 MB were still merged, at 250 ns a string, for no gain to any search |
| Packs over 32 MB merged only past 256 files | Those merges, 1.4 an hour |
| G1 regions of 16 MB and early tenuring; one writer's large pieces not merged; scans in parts of 2,048; a probe with no branch; comparing 64 at a time | Together 7.2 to 4.8, at an eighth with 32 shards. By the profile, the collector fell from 13% to 4, and merging pieces from 6% to none. The other three were within the noise. The flags have 8 MB, for small heaps |
| Touching a batch's pages ahead, in batches of 256 or 1,024 | Nothing: 283 to 290 ns a key against 245 to 289. Not kept |

A cap that grows with the node's size was the first way to bound the files. It would have made all full packs due in one hour.

Pinned encodes cost the nodes 2.1 µs a key against 2.8, and eight overlapping hours 17.1 core-seconds against 17.6. A thousand small loads cost 137 against 118; the cause is not known. Building a run at each of them was
a wrong guess, since it was 140 before searches waited with that. These are single runs.

## What is next

The profile is flat. Without the compiler's quarter: comparing 13%, probing 11, merging runs 9, building them 7, filling fresh cache memory 6. The node prototype is five times
cheaper because it never unpacks a stored key, checks a page only when it enters memory, and keeps one run for each shard.

- Compare packed keys when the shapes are the same.
- Let the server build a segment's run during its read-back: about 2%.
- Let replicas that don't serve a shard merge its runs later.
- A first start makes runs of 65,536 ranks, and merges them twice. It could write stretches at once.
- Outlines and slabs' contents are on the heap, twice, under soft references. Clearing one costs a simulated read, so the simulator's JVMs are told to keep them.
