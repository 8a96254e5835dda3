# The nodes' share of the standard hour

## The problem

After [the index runs](index-runs.md#from-the-socket-to-the-disk) the nodes took 21 of the hour's 41 core-seconds, and joining and staging 0.8 s. Five times DuckDB's speed leaves them 9 and 0.35 s.

**Both are missed.** On the new EPYC they now take 14 core-seconds, against 20, and the join 0.54 s, against 0.66. On the old EPYC no gain showed, until [the third copy followed the commit](#the-third-copy-follows-the-commit): the hour then fell from 1.58 s to 1.34.

| 32 cores, every code checked | Hours | Nodes' core-seconds | Join, s | Wall, s |
|---|---|---|---|---|
| New EPYC, fa284aab | 3 to 6 | 17.1, 21.2, 19.4, 21.1 | 0.57, 0.66, 0.66, 0.76 | 1.39, 1.53, 1.48, 1.64 |
| New EPYC, about ffc3f809 | 3 to 6 | 13.1, 14.0, 13.9, 15.2 | 0.56, 0.48, 0.53, 0.55 | 1.13, 1.77, 1.20, 1.15 |
| Old EPYC, d13c1d94 | 2 to 8 | 18.5, 18.4, 21.9, 20.0, 24.8, 25.8, 26.1 | 0.87 to 1.03 | 1.59 to 1.89 |
| The same, restarted, with 600 to 750 million strings | 13 to 19 | 32 to 38 | 1.08 to 1.23 | 1.81 to 2.07, and 3.53, 4.33 |

These are single runs, and the commits also differ in the writer and the cache. The first two are `bin/bench hourly --hours 6 --rest 2 --node-memory 11g --build-memory 8g`, profiled from hour 3.
Their first two hours cost the nodes 20.2 and 16.5 before, and 23.3 and 17.2 after, when other work also ran. The others are `--hours 8 --rest 3` on a busy host, with no old build beside them, a worker
of low priority, and the later merges described below. The slow hours, of 1.77, 3.53 and 4.33 s, lost their time in staging's end and in writing codes, which both wait for the disk.

## Where the join's time goes

Each process's time and written bytes were sampled every 50 ms, on the new EPYC. This is hour 6.

| Phase | Seconds | Cores: nodes; writer; idle | Disk, GB/s |
|---|---|---|---|
| Reading | 0.23 | 0; 29; 2 | 0 |
| Until the first pieces arrive | 0.03 | about half are idle | 0 |
| Joining and staging | 0.5 | 23; 6; 2 | 1.6 to 2.6 |
| The disk catches up, and the commit | 0.1 | 3; 1; 28 | 1.5 to 2.4 |
| Codes | 0.2 | | |
| After the command: runs are saved and merged | 0.25 | 7; 0; 25 | 1.6 |

So the processors limit it, and the nodes are level with each other. Monitors take 0.1% of their time, and page faults 0.7%. The old EPYC reads 1.7 times as slowly, in code that
waits for nothing, and its join is 1.7 times as long. It was not profiled.

**The disk is the next limit.** Three copies are 1.38 GB, which take this one 0.42 s at its best. The thread that writes is already in `pwrite` for most of the join, and copies wait for it.
The prototype's third copy follows the commit, and now ours does too.

## The third copy follows the commit

A majority is two copies, so each node puts off the third of its file that is *spare* (`SpareCopies`). The leader's rule for a majority is untouched.

The three designs took turns hour by hour in one process, in three runs of `bin/bench hourly --build-with-codes --hours 10 --rest 2` on an old EPYC. Each has nine of hours 2 to 10, with every code checked, and a profiler on for most.

| Spare copies | Wall, s: median; range | Join, s | Commit, s | Core-seconds, with the copies |
|---|---|---|---|---|
| In the one file, as before | 1.58; 1.51 to 1.70 | 0.86 | 0.05 | 40.3 |
| In a second file, at once | 1.52; 1.41 to 1.59 | 0.73 | 0.12 | 37.7 |
| **In a second file, 450 ms later** | **1.34; 1.25 to 1.42** | 0.69 | 0.03 | 35.9 |

The wrong guess was that taking them out of the first file is enough. The commit then lost half of the gain, probably because its log's sync queued behind them. The same work also takes fewer core-seconds when fewer cores share the memory.
The second design is today's code without `awaitTurn`.

A fixed wait would add to each load that has one slow holder. So the copies wait 350 ms once the leader asks for the rebase, and start after 150 ms if it hasn't. In one more run, that rule's six hours took 1.31 to 1.48 s,
and the six between them, with no spare copies, 1.47 to 1.65, but for two of 2.4 and 3.5 that waited for the disk.

**First loads don't use it.** Theirs gained nothing, at 33.8 and 36.4 s against 36.0. A third of 16 GB would also be missing for longer than `verify` and `status` allow. So it is for 32 to 256 MB of spare copies on a node, and the hour on 250 machines is too small for it.

| What it costs | |
|---|---|
| Two copies and not three, after the confirmation | For 350 ms and the time of the copying. [Promise 1](../docs/promises.md) is as it was. |
| Two files for each such load | The merges of full files, which begin at 256, begin after half as many hours. Not timed. |
| A server that dies just then | Its spare copies are repaired from the second holder, and the next load waits for that. |

Faults were timed at an eighth of the size on 3 cores, with `bin/bench faults`, and not at full size. With a slowed node, eight hours each in turns took 1.8 to 3.7 s, against 1.5 to 4.1 without spare copies; both medians were 2.9.
One earlier pair had 4.6 against 2.8. With a killed node, two hours took 1.4 and 1.6 s, against 1.7 and 1.5.
`SpareCopyTest` cuts the power and takes a disk at the confirmation, kills a holder then and at the rebase, holds up a sync, and ends the writer. One seed in six reaches such a copy.

A segment now keeps its draft, since the server may index its own copy before the spare is fetched.

## Stages

Nanoseconds for each of the hour's 43 million distinct keys, from those two profiles of two nodes. The prototype has no guards, and one process.

| Stage | fa284aab | Now | Prototype | Roofline | What stops it |
|---|---|---|---|---|---|
| Unpack and hash | 11 | 10 | 19 to 24 | 9 | |
| Probe runs | 59 | 40 | 13 to 16 | 4 | Several runs and not one, on checked pages |
| Read and check the strings' pages | 48 | 25 | none | | R4. Hits touch 86% of the dictionary's pages, so 4.6 GB are copied and summed |
| Compare | 19 | 10 | 7 to 9 | 6 | |
| Second search | 27 | 17 | none | | R4 |
| Read-back and draft | 16 | 14 | none | | R4 |
| Keep misses, answer, resolve | 13 | 9 | 4 to 5 | 2 | Several passes of 1 to 2 ns |
| Save runs; read them back; merge them | 10; 10; 12 | 9; 9; 11 | 19 | 3 | Three replicas do each. Over 26 hours, merging and reading back average 70 |
| Write and copy segments | 29 | 20 | 3 to 4 | 1 | Each byte goes to an extent, the cache and the disk's block, on each node |
| Sockets and codec † | 53 | 51 | 18 to 23 | 9 | 64 bytes a key, copied by the kernel, the frame and the codec |
| Warming the cache; the collector | 18; 26 | 11; 15 | not counted | | |
| Compiler; all else † | 29; 52 | 27; 48 | not counted | | |
| **All** | **432** | **327** | **66 to 80** | **31** | |

† With the heartbeats and chores of the ten seconds between hours.

The first of those trials gave the same stages for an old EPYC: all three nodes, hours 3 to 8, and the three designs together. "All" is 18.6 core-seconds.

| Stage | Old EPYC | Prototype | Roofline | Its largest part |
|---|---|---|---|---|
| Unpack and hash | 14 | 19 to 24 | 9 | |
| Probe runs | 45 | 13 to 16 | 4 | Tagged pages, 11 |
| Read and check the strings' pages | 40 | none | | Copying from memory, 20; checksums, 11 |
| Compare | 15 | 7 to 9 | 6 | |
| Second search; read-back and draft | 29; 24 | none | | |
| Keep misses, answer, resolve | 22 | 4 to 5 | 2 | Packing codes, 5 |
| Save runs; read them back; merge them | 11; 14; 14 | 19 | 3 | Merging is 32 over hours 3 to 12 |
| Write and copy segments | 43 | 3 to 4 | 1 | Into the cache, 11 |
| Sockets and codec | 68 | 18 to 23 | 9 | The kernel, 26; our copies and zeroing, 21; checksums, 7 |
| Warming the cache; the collector | 25; 7 | not counted | | Fresh memory, 6 |
| Compiler; all else | 28; 32 | not counted | | |
| **All** | **433** | **66 to 80** | **31** | |

**Why the hour is not 1.04 s.** Its 36 core-seconds would keep 32 cores busy for 1.1 s, and the nodes' half has no part left that one change would halve. Outside the kernel, no method has over a twentieth of their time.

On the new EPYC the rows of R4 alone are 65 ns, or 2.8 core-seconds. No other is over a sixth of the whole, so 9 core-seconds would take about ten more changes of this size.

### At ea72a76e

Two builds ran as two nodes of one cluster, so that both met the same noise. The third node was the leader, and is left out. They swapped places in each of three runs of
`bin/bench hourly --scale 0.1172 --create-arg=--shards=30 --build-with-codes --rest 0 --node-memory 4g --hours 9`, on 4 cores of a busy new EPYC, with every code checked.
These are the medians for hours 3 to 8. Here the probes and comparisons are of both searches.

| Stage | 76680ac4 | ea72a76e | Prototype | Roofline |
|---|---|---|---|---|
| Unpack and hash | 8 | 10 | 19 to 24 | 9 |
| Probe runs | 41 | 39 | 13 to 16, for one search | 4 |
| **Check the runs' pages** | **5.5** | **4.3** | none | |
| Read and check the strings' pages | 26 | 23 | none | |
| Compare | 15 | 14 | 7 to 9 | 6 |
| Read-back and draft | 14 | 14 | none | |
| List keys, keep misses, answer | 27 | 26 | 4 to 5 | 2 |
| Save, read back and merge runs | 31 | 31 | 19 | 3 |
| Write and copy segments | 27 | 26 | 3 to 4 | 1 |
| **Copy replies into one array** | **2.0** | **0.1** | none | |
| Sockets and codec ‡ | 72 | 72 | 18 to 23 | 9 |
| Fresh cache memory | 12 | 13 | not counted | |
| Compiler; all else ‡ | 91; 107 | 81; 111 | not counted | |
| **All** | **490** | **469** | **66 to 80** | **31** |

‡ The compiler, heartbeats and chores don't shrink with the load, so they weigh more than at full size.

Only the two stages in bold changed, by 3 ns together: under 1% of the nodes' time. The other differences are noise. Nine hours cost the old node 8.53, 9.40 and 8.85 core-seconds, and the new 8.54, 9.28 and 8.58.
The first load cost them 13.6, 11.1 and 10.8, and 13.2, 10.9 and 10.9.

## Each change

The search was timed alone, on 12 shards of full size with six runs each. Builds took turns in one process, 30 times each, and each figure is a median over the first build's, since the machine's speed varied by half.

| Change | Gain |
|---|---|
| Up to 64 close hits are read in one step, and compared together (`BlockReader.equalPairs`); the page filter branches | The search: 0.84 to 0.88 |
| Runs of 740,000 to 4 million ranks have a byte for each bucket and a tag for each entry (`TaggedPage`) | 0.77. A probe of such a run fell from 14 ns to 6, for 2.6 more bits an entry: 18.3 bytes a string on disk, against 18.0 |
| Keys of 8 to 32 bytes are compared and copied a word of each at a time | 0.68. With mixed ids, 0.78 |
| Short keys of mixed ids are copied with one fixed length | Keeping misses: 40% less |
| Close reads are planned 32 at a time | Planning: half |
| A search's buffers are kept for the next turn, and a scan's for the next block | About 25 of 160 bytes allocated a key, worked out. Not timed alone |
| Warming makes no second pass over a cache that holds everything, and plans reads only for ranges that lack a page | Its passes: 9 ms a node and hour against 16, with 45 million strings, and each node in turn as the old one. At full size the row was 35 and 37 on two nodes, and 47 on the third |
| A cast in `VectorSnappy.move` | With AVX-512, 3 of 16 processes never got their vectors, and kept trying for up to 10 core-seconds. Now 40 of 40 do |
| A run's page is summed together with its checksum, as 512 bytes and not 508 (011f546d) | Alone, copying and summing one takes 33 to 38 ns against 56 to 62; with AVX2, 45 against 47. In the nodes, 2.7, 4.3 and 4.5 ns a key against 5.7, 4.8 and 5.5 |
| Replies are sent in parts, as requests are (4386e328) | Copying them: 0.1, 0.2 and 0.1 ns a key against 1.9, 2.0 and 2.2 |

The cast mended a profile of types that two widths of vector shared. The compiler then could not tell the class of what was stored.

Mixed ids cost a search and its staging 276 ns a key at fa284aab, and integers 211, against 207 for UUIDs, at an eighth of the size. Their hours were not timed again.
Runs that name stretches, and comparisons in a dictionary that has outgrown the cache, are as they were.

## Tried or weighed, and not kept

| Idea | Why not |
|---|---|
| Merging runs later when searches are dense (9b06830f) | It took all merges out of the first eight hours, which flatters a benchmark. Over 26 hours, searches and merges together cost 0.922 times the stages that neither touches, against 0.928 without it, and 1.07 at fa284aab |
| Tagged pages for all runs of ranks | 114 ns a key against 113 with none: on an hour's run the page filter is quicker |
| Finding Elias-Fano buckets with no branch, in three loops | 103 against 105. The loops are bound by instructions, not by wrong guesses: one of 24 by count compiled to 57, with checks and spills |
| Batches of 512 keys, so that hits are prefetched, for loads of 12 waves | 359 against 386: too little for a second size of batch |
| Splitting a block of mixed keys by its groups | Nothing |
| Merging slices of mixed ids packed (not built) | A lone writer's slices are never merged. With many waves, packing again is 25 ns of staging's 136, and the strings must be unpacked for their hashes anyway |
| `-XX:MaxHeapFreeRatio=100` | It saves 0.1 core-seconds an hour in small heaps. With the default 5 GB there were no markings to save |
| No safepoints in counted loops; that, with less unrolling | On the three nodes of one cluster, at an eighth of the size, searching and reading back cost 102 and 103 ns, against 100 |
| Taking a 16th of the cache's memory ahead, not a 64th (40d3e9a7) | Loads then met no fresh page, but faults and taking together cost 11, 14 and 15 ns a key, against 10, 13 and 14. In two of the three runs staging was also slower, in its copies into the cache, for no known reason. With 32 threads meeting at each fresh page it may gain; that was not timed |
| No uncommon traps, as on two cores | One run showed 12% less, but against the leader, which always costs about that much more. Against another node, and with half the inlining, nine hours took 7.97 core-seconds against 8.05 |
| No replay of the training run, and five to ten times the optimising compiler's thresholds | Eight hours took 8.61 core-seconds, against the leader's 8.53, in one run |
| An uncounted loop in `TaggedPage.sift`; finding a page's last key with no branch; both | Alone, a probe took 13.9, 14.4 and 14.6 ns against 13.5, as medians of 160 turns |
| Checking a page only as it enters the cache (not built) | About 20 ns a key, but R4 forbids it |

A wrong guess was that the collector or a lock grows with 32 cores. Neither does. Another was that merges of runs never give way to loads, since their steps are too short. `Upkeep.giveWayInSteps` adds those up.

## In turns with the last release

`bin/bench hourly --build-with-codes` on one old EPYC, in this order, with a new dictionary each time and every code checked.

| Build | First load, s | Hours, s | Median core-seconds | Core-seconds that the host withheld from the whole run |
|---|---|---|---|---|
| c2d82069 | 47.3 | 7.46, 4.11, 4.29 | 87 | 14 |
| be073444, with `--duckdb --plan UUID --rest 5` | 34.4 | 2.02, 1.38, 1.36, 1.53, 2.67, 1.51, 1.46, 1.39 | 35 | 28 |
| DuckDB, in that run | 10.3 | 4.52, 4.74, 5.07, 5.04, 7.00, 5.67, 5.43, 5.35 | 123 | |
| c2d82069 | 44.5 | 3.60, 3.60, 3.94 | 76 | 4 |
| be073444 | 21.7 | 2.39, 4.06, 3.00, 1.32, 1.39 | 35 | 5 |
| c2d82069 | 40.2 | 5.31, 3.84, 6.04 | 78 | 67 |
| be073444 | 40.2 | 3.71, 2.40, 2.10, 1.97, 2.02 | 43 | 629 |

Only the run with DuckDB had rests. The hours of 4.06 and 3.00 s took the usual core-seconds, so they waited, probably for the disk after the first load. `dd` needed 15.4 s for a first load's bytes.

## What is next

- Merges cost 25 to 35 ns an entry, spread evenly over decoding, sorting, coding and reading back. Only doing them once for all replicas would gain much.
- Pieces could be decoded where they lie: 6 ns a key on the old EPYC, or half a percent of the hour.
- A load of many waves reads the whole index twice for each. With `--memory 300m`, at an eighth of the size, its searches cost four times as much.
- On the old EPYC, hours 6 to 8 cost 6 core-seconds more with the same join. The cache's 1.4 GB of fresh memory an hour is suspected.
