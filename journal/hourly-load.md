# Making the hour faster

**Problem.** The aim is half of DuckDB's wall time and core-seconds. It was set against a DuckDB hour of 11 s, but the best plan that we
could find takes 4.2 s and 103 core-seconds here ([duckdb-plan.md](duckdb-plan.md)). [The baseline](baseline.md) took 3.2 to 3.5 s and 73
to 80 core-seconds, three quarters of them in the writer.

**Where it stands.** 2.05 s and 46.0 core-seconds: 0.486 and 0.463 of DuckDB's. [docs/performance.md](../docs/performance.md) has every
figure. On the Xeon, sections 1 to 3 brought the hour to 2.52 s and 56.5, and sections 4 to 7 to 2.10 s and 46.7, against DuckDB's 4.22 s
and 103. The mixed hour took 2.43 s there, against 5.27. Section 8 is from another machine, and a fairer method.

Profiles are from async-profiler, at full scale. Most were taken on the Xeon machine while other work ran, so they show shares of CPU and
not wall time.

## 1. Memory that is touched once

The baseline's writer peaked at 11.8 GB. On this virtual machine the first touch of a page is dear: the writer's kernel time was 16 to 29
core-seconds, and one thread wrote a file at 0.4 GB/s through the page cache against 2.1 GB/s around it.

Packing rows as they are read ([packing.md](packing.md)) should have halved the memory. The peak went **up**, to 14.3 GB. The collector's
log showed why: 0.45 s into the run the young space was "full" with 7.7 GB, of which 8 MB was live. The threads had claimed
huge allocation buffers. A later collection then copied everything, in a pause of 1.4 s.

| The same load twice, no new strings | Peak | User + kernel core-seconds |
|---|---|---|
| Buffers of 256 KB, young space large enough never to collect (**kept**) | 6.2 GB | 38.3, 38.4 |
| The same without huge pages | 6.1 GB | 40.1, 37.8 |
| A 400 MB young space, everything promoted at once | 4.9 GB | 37.1, 37.9 |
| G1 with 1 MB regions and a 256 MB young space | 6.1 GB | 36.8, 32.4 |

These runs don't tell the four apart, and the first is the simplest. Reusing the buffers of output codes and Parquet pages then took the
peak to 5.3 GB.

## 2. Code that isn't compiled yet

Marking each sample with its tier showed 8.8 of 35 core-seconds in the interpreter or in profiled code. Each phase lasts under a second,
and all 32 cores enter it together, sharing the profile's counters.

On an idle EPYC machine, hours 2 to 4 after a restart, in seconds inside the command:

| | Runs |
|---|---|
| Loops in pieces of 1,024, and a rehearsal of the later phases during the read | 3.30, 3.11, 3.02 |
| The same without the rehearsal | 3.24, 3.11, 3.12 |
| With no uncommon traps (`PerMethodTrapLimit=0`, **kept**) | 2.94, 2.91, 2.82 |
| Compiling in the foreground | 3.56, 3.58, 3.56 |
| Without the cached profiles | 3.70, 3.78, 3.76 |
| Without on-stack replacement | 7.45, 7.40, 7.55 |
| Without huge pages | 3.50, 3.32, 3.36 |

That rehearsal was expected to gain 0.2 s. These runs show no gain beyond the noise, and section 5 says why. Doing without traps gained 0.2 s on the EPYC. On the idle Xeon it gained nothing (2.36, 2.02, 2.17 against 1.84, 2.05, 2.08 with
traps), and the packing loops took about twice as long in its profile, probably because range checks stay in them.

## 3. Smaller things

- Sorting by buckets with a second pass for crowded ones took 2.7 core-seconds. Two passes of radix sort, finished by insertion, take 0.8.
- On the EPYC, comparing duplicates inside the ranking loop took 6.5 core-seconds: each wrong guess of a branch waited for a cache miss.
  Ranking now has no branch, and the guesses are checked afterwards.
- One thread cleared a 344 MB array of codes, which made that phase take up to 1.1 s. The array is now in pages.
- The nodes' side is in [read-path.md](read-path.md), and start-up in [start-up.md](start-up.md).

## 4. Packing and grouping rows

Packing, finding hot keys and grouping by partition took 11.7 of the writer's 35 core-seconds. Each key was written a string at a time,
copied if it was not hot, and scattered again. Now keys are stored a column of words at a time, straight into the chunk. Repeats are
guessed by hash without a branch and checked afterwards, and the chunk is gathered in order. One warm thread, best of 80, in ns a row:

| | UUIDs, before | After | Mixed, before | After |
|---|---|---|---|---|
| Hash, pack and find hot keys | 63.8 | 37.7 | 78.5 | 49.6 |
| The same with uncommon traps | 50.5 | 32.2 | 61.9 | 40.7 |
| Group by partition | 15.0 | 17.1 | 14.3 | 17.1 |

Batches of 256 in place of 1,024, to stay in the first cache, gained 1 ns on UUIDs and lost 5 on the mixture. Traps make warm loops a
sixth faster, but in ten whole hours, taken in turns, they gained nothing, so they stay off.

## 5. Rehearsing before the cores are busy

The first rehearsal ran beside the read, when the compilers had to fight 32 threads for a core, and it did not cover the read's own
loops. The new one takes made-up rows through every loop while the command line is still being parsed. Time in unoptimised code fell
from 5.4 to 1.4 core-seconds. It took two tries: with those loops compiled, Parquet's loop over values took 3.2 core-seconds unoptimised,
because it was entered too rarely to be noticed. It now has a small method of its own, and is rehearsed too.

For a small input all this is waste. On a busy machine, a load of 1,700 rows took 0.91 s and 3.1 core-seconds with it, and 0.77 s and 1.6
with the quick compiler alone; at 52 MB the two were level. So inputs under 32 MB get only that, and no rehearsal.

## 6. The nodes

[direct-io.md](direct-io.md) has the disk's side. Besides that:

- Merging overlapping slices went through a priority queue, a string at a time: 10 of a node's 92 core-seconds in a first load. It now
  sorts windows of 8,192 with the writer's deduplicator.
- G1 grew the heap after every slow pause, and put the young regions in the new part. First touches then cost the nodes up to 18
  core-seconds an hour. A larger first heap that grows only when it must ended that. A fixed young space of 512 MB did not: it made
  pauses of 30 to 130 ms, and the heap still grew.
- Merges now give way to loads. The worst of 20 hours went from 1.75 to 1.57 times the median.

## 7. New memory again

With all that the hour was 2.34 s and 53.9 core-seconds, 0.54 and 0.53 of DuckDB's: much less than the profiles had promised. The
writer's kernel time was 4 core-seconds when other work had just freed memory, and 14 to 17 on an idle machine, which gives its free
pages back to its host. That is 3 s for each GB touched.

Two changes took the writer from 5.1 to 4.2 GB, and the hour to 2.10 s. Pieces go to the socket without being copied into a message
first, and the codes take over the arrays of the keys. Both figures are medians of five hours, one build after the other.

## 8. Whose memory was it?

On a newer machine (EPYC, family 26) the hour took 1.43 s against DuckDB's 3.62: 0.40 of its time. But the same hour without DuckDB had a
read phase of 0.7 s in place of 0.37. The load had been running a few seconds after DuckDB had freed 19 GB, and got those pages before the
machine gave them back to its host. A real hourly load follows an idle hour. The benchmark now rests for 10 s before each side's turn, and
the same build took 1.89 s against 3.67: **0.52, a miss.** The Xeon's figures above were taken without that rest, so they may flatter us too.

To compare builds, another process took and held 5 GB before each run, so that the writer always got pages that the host had to supply.
These are loads of the standard hour's rows with no new strings, in turns, in seconds:

| | Without | With |
|---|---|---|
| 20 threads touch the heap during the start, and a collection then rewinds it (ccace18) | 2.10, 2.00, 1.87 | 2.12, 2.09, 2.13 |
| The same with 28 threads | | 2.19, 2.11, 2.32 |
| Chunks whose keys are equally long share one array of offsets (**kept**) | 1.88, 1.83, 1.97, 1.94, 1.98 | 1.81, 1.74, 1.94, 1.91, 1.76 |

The first looked certain: the cores idle for 0.25 s, and 2.3 GB are about to be touched. The read did get 0.1 to 0.25 s shorter. But the
collection took 75 ms, and the start itself slowed by as much as was left, probably because its own first touches queued behind the others.
The second saves 280 MB, and a pass over the keys.

The whole benchmark then gave 2.05 s against 4.22, or 0.49, and the mixed hour 0.51. Both systems were slower than twenty minutes before, so
the machine moves this ratio about as much as the change did. The fair statement is that the hour is twice as fast as DuckDB's, and no more.

What the writer still touches is nearly all needed: 17 bytes of key and 8 of bookkeeping a row, and 16 for each distinct string sent.

## 9. The release

Later the same machine was slower for both systems. The standard hour took 2.90 s against DuckDB's 5.48 at fc5befb, and 2.62 s against 5.20 at
8b7bf7b: 0.53 and 0.50. The mixed hour was 0.52. So over four builds the ratio has been 0.49 to 0.53, and we report the goal as missed.

Flushed claims, blocked signals and shared staging memory had come in between, so we suspected them. In turns, with `--dictionary 30000000
--hours 6`, c6793e4 had medians of 2.83, 2.86 and 3.13 s, and fc5befb 2.82, 3.04 and 2.66 s. They cost nothing that this can show.

## What is left

- 0.48 s of starting and ending: 0.17 for the JVM to load its cache of classes, about 0.12 for picocli, and 0.15 for the first calls and
  files. Heap size, collector and huge pages made no difference to the first.
- Snappy is a sixth of the writer, and the compilers an eighth.
- The join is now about as fast as the one disk can take three replicas. Only two are needed for the commit, but putting the third off
  would make each of those two a node that the load must wait for.
- The first hour after the nodes start: up to 3.7 s, with 50 core-seconds on the nodes in place of 10. Their heaps are new memory too.
- A small load beside a backfill of 200 million once waited 1.0 s to begin, which is a write to the catalog's log. We did not trace it.
- The hour after a merge, on the Xeon. A fixed limit on a merge's rate would keep it from using up the disk's burst; it has not been tried.
- Pinned reads were 10.4 and 17 million keys/s on the Xeon's last run, where an older build had given 13.7 to 15.6 and 28.5 on another day.
  [A few pages missing from the cache](beyond-memory.md#5-a-cache-that-is-nearly-full) could explain that. The two builds were not timed in turns.

## The first release against the baseline

The tag `baseline` and the release ran in turns three times. These are the medians and ranges of the runs' hours.

| `bin/bench hourly --hours 3` | Baseline | Release |
|---|---|---|
| Standard, with commit 8b7bf7b | 4.47 s (3.56 to 5.07), 104 core-seconds | 2.21 s (1.99 to 2.79), 50 |
| On another EPYC, with commit d78a9a9 | 4.87 s (4.08 to 5.78), 112 | 3.22 s (2.57 to 3.52), 63 |
| The same with `--workload mixed`; only two of the baseline's runs ended in the time allowed | 4.70 s (4.29 to 4.99), 107 | 3.12 s (2.89 to 3.52), 65 |
