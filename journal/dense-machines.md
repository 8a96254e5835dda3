# A year on six machines

The aim was the worst hour in 20 s against a year's strings on six [dense machines](../docs/scaling.md#dense-machines), or 35 with a zone lost, and 15 and 25 s against five years' on eighteen.
[The old level](old-level.md), [quick disks](quick-disks.md) and [filters](filters.md#on-dense-nodes) have each change's own gain. This page has the whole.

## Why a small node can stand for a large one

No such machine was at hand, and six of them hold 13 TB. But the hour waits for the disk, and what it reads follows from three ratios: keys to stored pages, cache to strings, and the disk's bytes to its reads.
Dividing the strings, the hour, the cache and both of the disk's rates by one number keeps all three. The reads then shrink as the disk does, and the seconds stay.

Three rigs of very different shapes agree, which is the evidence for that. All ran real nodes on four cores of a busy host, and every code was checked. Cells are medians (worst) of three to five hours.

| A year on six, before a level's searches took turns | A machine's reads; GB | Seconds | With a zone lost |
|---|---|---|---|
| Three nodes at 1/1,000, with 2 shards each | 4.6 million; 45 | 15.9 (16.2) | 30.0 (30.5) |
| All six at 1/2,000, with 8 shards each and 2,000 versions | 4.5 million; 48 | 16.5 (16.7) | 30.5 (32.3) |
| One full-size shard, which is 1/43, with 0.28 cores | 4.4 million; 43 | 14.8 (15.9) | 28, worked out |

The last cell is that hour plus half of one with no filters, which took 26.6 s (27.5). The second row also shows that real placement spreads a lost zone's shards evenly.

Small nodes err on the slow side in that each version's tables weigh more, and a search has less heap. They err on the quick side in that fewer fingerprints match by chance, which is about 1% of the reads.

## Before and after

| | Seconds | With a zone lost |
|---|---|---|
| A year on six, f77c00bd, at 1/2,000 | 98.6, 67.0 and 95.9 | The load failed, since the nodes did not answer in time |
| A year on six, 86ca4f99 | 17.2 (17.2) | 28.5 (28.7) |
| The same with `--workload mixed-even`, at 1/2,000 | 18.2 (18.5) | 30.2 (30.3) |
| Five years on eighteen, 4309e298 | 6.7 (7.0) | 12.4 (12.7) |
| Five years on eighteen, 86ca4f99 | 7.0 (7.1) | 12.1 (12.4) |

Since [a level's searches take turns](old-level.md#what-each-change-gained-by-itself), the healthy hour at 1/1,000 is 1.3 s longer, and the lost zone's 1.5 s shorter. A search there has room for very few pages, so its turns are short.
The full-size shard's hour moved by under a second, and a later change took that back. The small nodes were not run again after it.

## The bottleneck

It is the disk, at both of its limits. In every hour but a first, the wall time is within two seconds of what the counts take at the capped rates. The floor is one read for each returning string: 11.1 s on six machines.
That needs the whole index in the cache, at 2.9 bytes a string, and the six have 1.6.

The processor comes next. The full-size shard's hour took 4.1 to 5.0 core-seconds, which is all that 0.28 cores have in 15 s. A profile gave 39% to the reads' threads and 23% to the search.
The rest was mostly the compiler, the collector and the node's timers, which a machine doesn't pay 43 times. So twelve cores need between 10 and 16 s. The writers' time is not in that.

## Beside background work

| A year on six | Three nodes at 1/1,000, two runs | Six at 1/2,000 |
|---|---|---|
| Rewriting all large files | 18.0 (19.4); 18.0 (19.0) | 17.3 (17.4) |
| Folding every shard | 24.8 (28.4); 25.0 (36.9) | 24.0 (44.3); in a second run, 20.6 (20.8) |
| Refilling the lost zone | 33.4 (33.6); 32.8 (33.5) | |

The folds missed 20 s then. A trace of who reads showed the fold's passes through the index taking up to half of the bytes, in the moments when no search had a read waiting.
That is mostly the rig's doing. During a load a fold slows to 16 MiB a second, which is 0.5% of a real disk and over five times this one. One of its reads holds this disk for 85 ms, and not 85 µs.
And a shard that has just been folded lacks its filters, which is half of a small node and a 43rd of a real one. [At full size](old-level.md#other-states-of-the-shard) the hour beside a fold took the disk 16.1 s.

My first guess was the share of turns that the queue promises to background work. [Cutting it](quick-disks.md#background-works-share) hardly helped.

[Keeping such reads out of a search's gaps](quick-disks.md#the-gaps-between-a-searchs-steps) did. These are three nodes at 1/1,000 again, and the first row's builds ran on copies of one dictionary.

| Seconds | 36f693cd | 0d41578a |
|---|---|---|
| Folding every shard | 20.5, 22.8, 21.8 | 19.3, 22.3, 21.6 |
| Refilling the lost zone | 32.8, on an earlier build | 28.2, 27.6, 28.0 |
| The lost zone alone | 30.0, on that build | 28.2, 28.0, 28.3 |

In a traced first hour beside folds, background work read about 4 MB of the 57. The later hours take as long as hours with no filters, so both served shards had most likely just been folded. That was not traced.
No real machine is in that state: it folds one of its 43 at a time, and has an hour between loads where the rig has 4 s. So the fold does not build the new level's filters itself, which would need room in the cache for two sets.

## Ten times as large

`--nodes 1 --shards 42 --shrink 100` is one machine with as many served shards as a real one, and 365 million strings. It has no other replicas. Every code was checked.

| Three hours each | Seconds | Reads, and GB, times 100 |
|---|---|---|
| The worst hour | 15.4, 15.4, 15.3 | 4.4 million; 46 |
| Beside folds of every shard, after a tenth more strings | 16.8, 17.3, 16.6 | 4.8 million; 50 |
| Once those had ended | 15.7, 16.1, 15.6 | 4.6 million; 45 |
| Then beside the rewriting of large files | 15.7 (15.9) | 4.7 million; 47 |

The counts agree with the full-size shard's 4.4 million and 43 GB, and are a tenth under those at 1/1,000. So the scaling holds over this range, and small nodes err on the slow side.
What broke first was the forger, which sorted each version again for every few shards. It now spells only the shard that is asked for.
This node was ready 6 to 9 s after a start, on a disk of a hundredth of the speed. Its live heap was 32 MB, against 15 at 1/1,000 and 33 for the full-size shard, whose cache has a table of 11 MB.

## The hour after a restart

The goal is 1.5 times the usual hour. An hour with no filters and nothing beside it takes about 1.37 times, so there is little room for the work that fills the cache.
`--rows restart` times it on whole machines, since a lone shard on 0.28 cores pays all of the compiler's time, and still takes 51 s.

| Three hours each | Seconds | Times the usual hour |
|---|---|---|
| At 1/1,000, 0d41578a | 27.1, 27.1, 26.8 | 1.62 |
| With the slabs' contents read before the node is ready | 23.8, 24.3, 24.4 | **1.46** |
| That build at 1/100 | 23.7, 23.2, 23.1 | 1.51 |
| With [background work's bytes allowed for](quick-disks.md#background-works-share), and a tenth more strings | 22.6, 23.3, 23.8 | **1.48** |

A trace showed the first cause. The first search read a page at a time for over 5 s, and each read waited behind up to four long ones. Those pages were the slabs' contents, which are now read with the outlines.
The last row's gain is within the noise of the wall times. By the disk's counts it is 1.52 to 1.44.

## What is left above the floor

The full-size shard's 102,000 reads are, by a model of its pages, about 64,000 of strings and 38,000 of the index. These were worked out, and none was built.

| Idea | Gain |
|---|---|
| One longest gap for the index and the strings, where each plan now balances its own reads | 2 to 3% |
| Reading 17 strings on each side of the guess, and not 32 | 1% |
| Giving the index the eleventh of the cache that the newest strings have | 2%, which the steady hour would pay for |
| Filters for a stand-in's shards while a zone is lost | 2%: the cache would be shared among half as many shards again |
| Reads of 512 bytes | 15% on a capped disk, but it needs a second path around the cache, and real disks charge as much for them as for 4 KiB |

So the rest needs more cache or more disks. It would take thirteen machines to cache the whole index.

## The aged hours

They must not get worse. These are `bin/aged-hour --cache 0 --nodes 4 --writers 4 --days 365 --shrink 50`, two hours each. The host was too busy for wall times, so cells are the median node's reads, and the busiest disk's seconds.

| | f77c00bd | fd34816b |
|---|---|---|
| Steady | 16,750 and 16,425; 5.6 and 5.7 | 16,750 and 16,600; 5.8 and 6.0 |
| Worst | 46,950 and 47,975; 15.9 and 16.1 | 47,375 and 47,600; 16.3 and 16.1 |
| Half the cache: steady | 29,950 and 31,725; 10.2 and 10.8 | 30,300 and 30,850; 10.6 and 10.5 |
| Half the cache: worst | 68,625 and 70,800; 24.4 and 24.0 | 71,675 and 66,575; 24.4 and 22.8 |

At first I ran the new build on the old one's dictionary, after its eight hours, and the steady hour made 8% more reads. The old sizes of filters didn't bring that back, and a fresh dictionary did.
So the first two rows are each build's first hours on a dictionary of its own. The old build was not run late on its dictionary with the whole cache.

Later the two releases ran side by side on four overloaded cores, each on a dictionary of its own. Cells are the busiest disk's seconds, and then the wall's, for two hours.

| | f77c00bd | 872aeeb9 |
|---|---|---|
| A year: steady | 5.8, 5.9; 8.2, 7.5 | 5.5, 5.9; 8.6, 8.2 |
| Merging | 8.1, 8.1; 8.1, 8.1 | 9.8, 10.4; 9.7, 10.4 |
| Merging again, with 4a830e98 on quieter cores | | 7.9, 7.2; 7.8, 7.2 |
| Worst | 16.5, 16.3; 17.9, 19.5 | 16.1, 16.1; 18.9, 18.7 |
| Busy | 20.3, 20.3; 20.4, 20.3 | 20.1, 19.8; 20.1, 20.0 |
| Two years: steady | 11.0, 10.6; 13.1, 13.3 | 11.8, 10.8; 14.6, 14.1 |
| Worst | 29.6, 27.8; 32.3, 31.2 | 26.8, 27.8; 30.3, 30.0 |
| 45 days, on 8 nodes: usual | 2.2, 2.1; 4.5, 3.8 | 2.2, 2.0; 4.5, 3.2 |
| Evicted | 2.2, 1.5; 2.2, 2.4 | 2.1, 1.7; 3.4, 3.0 |
| Killed | 3.6, 2.8; 5.1, 4.1 | 4.1, 3.1; 7.6, 4.7 |
| Frozen | 2.8, 2.7; 5.2, 5.2 | 2.5, 2.9; 4.7, 5.2 |
| Slow | 2.2, 2.0; 1.7, 4.0 | 2.0, 2.1; 2.0, 2.0 |
| Restarted | 2.2, 2.1; 3.2, 2.3 | 2.2, 2.1; 4.0, 4.3 |

The two builds' hours did not meet the same load on the cores, so the wall times compare poorly.
So the hours at 45 days ran again, started together on quieter cores. Usual ones took 3.0, 2.0 and 1.5 s with f77c00bd, and 3.7, 1.7 and 1.4 with 4a830e98. Evicted ones took 1.4, 2.2 and 1.6, against 1.2, 2.2 and 1.4.
**The hour after a restart was slower:** 2.0, 2.1 and 3.1 s, against 3.1, 5.3 and 2.7, though the busiest disk's time was about the same, at 1.6 to 2.2 s against 2.1 to 2.3.
It makes about 3,000 reads in place of 700. A trace showed them to be `Warming`'s checks of the runs that were found on the disk, which run while no load is served, as while the cold writers start. That they cause the longer wall time was not shown. [On an idle machine](release-check.md#the-aged-hour-after-a-restart), the loss is 0.4 s, and most of it stays without them.
The merging hours looked worse. In a traced one of 9.5 s, the added reads came while the cold writers were still reading, or after the search. The search itself took 6 s, with at most two other reads a second.
That kind no longer ran at all at first: nodes now merge in different hours, and the rig waited for all of them. It now waits for one, where 0.6.0's hours have all four merging.

## Not measured

- A real disk of that speed, twelve cores, or a network between the machines.
- Writes under a cap. A machine writes about 0.3 GB in an hour's load.
- Five years of mixed ids, and 45 days on 32 nodes.
- Any node larger than a 43rd of a machine.
