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

The folds miss 20 s. A trace of who reads showed the fold's passes through the index taking up to half of the bytes, in the moments when no search had a read waiting.
That is mostly the rig's doing. During a load a fold slows to 16 MiB a second, which is 0.5% of a real disk and over five times this one. One of its reads holds this disk for 85 ms, and not 85 µs.
And a shard that has just been folded lacks its filters, which is half of a small node and a 43rd of a real one. [At full size](old-level.md#other-states-of-the-shard) the hour beside a fold took the disk 16.1 s.

My first guess was the share of turns that the queue promises to background work. [Cutting it](quick-disks.md#background-works-share) hardly helped.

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

## Not measured

- A real disk of that speed, twelve cores, or a network between the machines.
- Writes under a cap. A machine writes about 0.3 GB in an hour's load.
- Five years of mixed ids, and the aged hours at 45 days and at two years.
