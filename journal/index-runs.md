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

So a usual hour was then a fifth dearer, and only the mean was cheaper. Three replicas unpacked, hashed and indexed each new string, where one had.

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

## From the socket to the disk

The nodes took 27 to 39 of the standard hour's core-seconds, where five times DuckDB's speed leaves them about 10.

**That is missed: they now take 22.** `bin/bench hourly` on 32 quiet cores of an EPYC, in the order new, old, new, with every code checked:

| | Hours | Nodes' core-seconds: median; range | Wall, s: median; worst | Join, s | The first load: s; nodes' core-seconds |
|---|---|---|---|---|---|
| 97747a31 | 6 | 34.7; 28 to 38 | 1.94; 2.21 | 0.96 | 19.5; 313 |
| f7bcad67 | 8 | 21.6; 18 to 26 | 1.65; 1.90 | 0.77 | 25.2; 375 |
| f7bcad67 | 8 | 22.2; 19 to 30 | 1.75; 2.23 | 0.81 | 32.8; 189 |
| 9947576a, in a later run | 8 | 21.1; 19 to 36 | 1.75; 2.90 | 0.82 | 29.6; 266 |

The worst hour is each run's first. Those with merges took at most 1.08 and 1.15 times the median. The first load was no faster, and its spread is not explained: its slowest run
used the least processor time, and waited 25 s for staging. Three copies take that disk about 6 s, and none is written before the last wave.

### Stages

Nanoseconds for each of the hour's 43 million distinct keys, by async-profiler, over hours 4 to 9 of an eighth of the hour with 32 shards, so that each shard has its full size. The nodes
had AVX2 only, on four cores of a Zen 5 under a load of 70 to 130, where the same loops ran at about half their best speed. The prototype had quieter cores, and no guards.

| Stage | 97747a31 | cf41fddc | Prototype | Roofline | What is left |
|---|---|---|---|---|---|
| Unpack and hash | 42 | 23 | 19 to 24 | 9 | The hash is 16 |
| Probe runs | 88 | 54 | 13 to 16 | 4 | Three or four runs and not one; finding a bucket in Elias-Fano |
| Pages and comparison | 90 | 60 | 7 to 9 | 6 | R4: a hit copies and checks nine cache lines, where the prototype reads one |
| Second search | 47 | 25 | none | | R4 |
| Read-back, now with the draft | 28 | 23 | none | | R4: a second hash |
| Keep misses, answer, resolve | 38 | 17 | 4 to 5 | 2 | 32 bytes of fresh arrays a key |
| Build runs, on three replicas | 112 | 12 | in its merges | | |
| Merge runs; read runs back | 60; 29 | 16; 10 | 19 | 3 | **Over hours 4 to 29 they are 59; 25**, since the other replicas' merges come later. The old code was not run so long |
| Write and copy segments; the disk | 27; 9 | 26; 11 | 3 to 4 | 1 | A byte is copied five times on each node |
| Fresh cache memory; the collector | 21; 27 | 24; 25 | not counted | | The first ends once the cache is full |
| Sockets and codec † | 84 | 77 | 18 to 23 | 9 | |
| Compiler † | 230 | 122 | not counted | | |

† These don't shrink with the load, or not all: at full size the compiler's share is an eighth of this. The sockets' includes the heartbeats of the rests.

### Each change

A change's own gain is that of the rows that only it touched.

| Change | Gain |
|---|---|
| Uniform blocks are unpacked where they lie, 256 strings at a time, with the vector constants outside the loop | Unpacking fell from 23 ns a string to 7 |
| Keys are compared packed if their shapes are the same (`OpenBlock`) | A hit: 214 ns to 131 |
| A dense probe first tests a table of the page's low bits (`PageFilter`), and fingerprints are worked out once | Both searches' probes: 135 to 79 ns a key. Alone, a miss in an hour's run takes 3 ns against 11 |
| Codes of a segment with no drops are added up, not looked up | Resolving: 37 ns a new string to 7 |
| Drafts | Building runs: 112 ns a key to 12, for 6 more in the read-back |
| Pages of runs are coded two fields or four buckets at a time | Alone, at best: building 6.7 ns an entry to 4.6, merging 17.5 to 12.9, checking 4.2 to 3.2 |
| A shard that is seldom searched merges a quarter as often, while the strings fit the cache | With the last, merging fell from 51 ns a key to 16 in these hours. In the long run it rewrites an entry about once in place of 2.3 times, worked out |
| Less inlining | The compiler: 7.2 core-seconds in six hours to 3.9. The searches took the same |
| Pieces and slices are merged packed (`BlockUnion`), after f7bcad67 | With 250 writers' small pieces, two nodes' searches in eight hours took 2.1 core-seconds against 2.7 to 2.9, and staging 0.46 against 0.60 |

**Drafts.** The builder hashes each new string when it reads its segment back. It now makes the run's pages then, and they go with the last extent, for a seventh more bytes.
Fences therefore count from their segment's start, not from rank 0. After the commit a replica adds the ranks and digests, and reads the run back against the sum as before.
A draft counts only if its digest is that of exactly the committed strings, so one that lost strings to a rival is dropped. It is used once, so a damaged one costs a build from the strings.
Given up: the other replicas no longer hash their copies, which rest on the builder's check and the pages' checksums, as they did in 0.4.0.

**Pinned reads gained nothing that shows.** In three turns on four busy cores, a key cost the nodes 1.5 to 1.9 µs to encode before blocks shared their headers, and 1.65 to 1.8 after; to decode, 0.9 to 1.3 and 1.0 to 1.15.
The client adds 0.55 to an encode, and 60 million a second on 32 cores allows 0.53 in all. Most of it is waiting for memory: two checked pages of nine cache lines, and the cache's table for each.

**The year-old shard** is as it was: 1.012 reads a hit, 0.013 a miss, and 19.08 bytes a string, in one run.

**A bug.** In 648ef20b a union's keys were compared in the wrong array. That threw, the slab was blamed and repaired, and loads of UUIDs from several writers stalled. Forty seeds and the storage tests passed;
`SlowDisksTest` found it.

### Tried or weighed, and not kept

| Idea | Why not |
|---|---|
| Prefetching scattered pages, 64 at a time (648ef20b) | Switched at each call in one process, a hit among 64 took 1,194 to 1,750 ns with it, and 1,164 to 1,626 without. An hour's key was level |
| A block for each window of a merge (648ef20b) | Merges of packs had to pack the small ones again: 0.28 core-seconds against 0.10 |
| A scalar hash of our own | 8.2 ns against the library's 10.5: 1% of the hour |
| Merging in slices of 900 entries, not 4,096 | 14.7 ns an entry against 12.9 |
| Twenty times the optimising compiler's thresholds | With 250 writers its time fell by 60%, and the sockets' and the collector's rose as much: 0.87 and 0.89 core-seconds a node, against 0.84 and 0.98 |
| Checking a string's page only as it enters the cache (not built) | It would save about 1.5 core-seconds, but a flipped bit would then be caught only by the fingerprint |
| A linear sum, which checks a run without decoding it (not built) | It can't see two entries change places |
| A filter over all of a shard's runs (not built) | Each search needs its own, at 2 bytes of heap a string together, to save about 1 core-second |

## What is next

[The nodes' share of the hour](node-hour.md) goes on from here.

- Merges of runs are the largest cost that no rule asks for. The other replicas could copy the server's merged runs, as they copy drafts.
- Mixed ids are still unpacked whole, and packed again when slices are merged.
- A load of several waves stages only after the last, so the disk idles until then.
- A first start makes runs of 65,536 ranks, and merges them twice. It could write stretches at once.
- Outlines and slabs' contents are on the heap, twice, under soft references, as drafts are. Clearing one costs a simulated read, so the simulator's JVMs are told to keep them.
- The seeds' loads are small, so they do little for drafts or for unions of packed keys. `DraftTest`, `SlowDisksTest` and `IndexTest` stand in.

## One bad page

A bad page cost every run in its file, which may be of hundreds of shards, and all later runs of each, since runs must follow one another. Now it costs its own run.

- The later runs are *stranded*. They prove nothing, and only keep their files. The next build stops at the first of them, and each rejoins if its rank and its parent's digest fit. The chain must still vouch for the end, as after a restart.
- A start strands the runs that it finds after a gap. They are forgotten once the index has passed them, or has reached the shard's end, since they are then of a lost history.
- The file's other runs are copied, or a restart would find the bad one again. A second bad run ends the whole file, so a rotten one costs two tries and not thousands.

Searching the gap's strings where they lie, with the later runs in use, would have spared the wait too. But both searches' proof of a miss rests on runs with no gap.
The gain was not timed. `IndexTest` counts the runs that stay, and mixes lost files, bad pages, restarts and folds at random. In 200 storms a run was bad 19 times, but only one rejoined, since their shards seldom have several.
`WrongIndexTest` scripts that in the simulator, and catches a planted bug.
