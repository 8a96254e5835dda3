# Workers

**Problem.** Every command started a cold JVM, and on many machines the user had to start one on each, and restart any that died.

Figures are from four cores of a crowded machine, shared with three nodes, with the variants in turns. An hour here is a twentieth of the standard one.

## The local worker

| Seconds: median (worst); core-seconds | 1,000 rows, 11 runs | An hour, 4 runs |
|---|---|---|
| `--local` | 0.66 (2.31); 1.02 | 2.12 (3.34); 5.9 |
| In the worker | 0.28 (1.31); 0.28 | 0.94 (1.63); 2.0 |
| Declined by the worker | 0.85 (1.05); 1.29 | |
| `--local` without the short run's flags | 0.85 (0.94); 1.75 | |
| `--local` without `Preload` | 0.69 (0.73); 0.94 | |
| `--local` without `Rehearsal` | | 2.28 (2.67); 5.0 |

The worst runs of the first two rows are their first. This run's codes were not checked. An earlier run of the same hours checked every row, at a load
average of 300: 5.7 core-seconds against 2.0.

- **One command at a time.** It then has the umask and the memory to itself, and the parts of a load can't wait for each other's turn. Others do their own work.
- **What a worker can't take on, it compares** through /proc (`Circumstances`), and declines.
- **It asks the front for signals before each commit,** so a killed or paused command commits nothing.
- **The front's JVM** took 0.184 core-seconds: 0.150 with the selector provider named, 0.130 with a cache, and 0.075 with both. A bare JVM takes 0.038. A whole
  trivial command takes 0.096 s (worst 0.124). A checkout adds its checksum of the sources.
- **Collectors.** G1 and the parallel one were level (1.29 s against 1.34, 3 hours each). In a toy program the parallel one gave back at most two thirds of its heap, so
  an idle worker restarts in place when memory is short.

## `--on-workers`

The command runs the same task, and only its `Coder` is remote. The unit is a batch of whole files, with one contribution for each dictionary. Every request can be served
by a worker that has never seen the batch, so lost and slow workers need one mechanism. Messages are JSON, since they carry the pipeline's records as they are.

With four workers on those same four cores, and every row of the hours checked: 2.25 s (worst 4.04) against 1.39 (2.32) in the local worker, 5 hours each. Single runs: a worker killed
in mid-load, 1.7 s; one paused, 2.4 s; 2,000 small files, 2.5 s; 20,000, 12.4 s.

## What a job costs before its first row

Connections closed after 60 idle seconds, so a real hourly job would have met every TLS handshake again, which hours timed in a row never show. Each also woke its thread once a second.
An idle connection now has no timer but its expiry, after 90 to 180 minutes, and the kernel's keep-alive watches the peer. Its credential's dates are checked when it wakes.
The local worker keeps a transport for each credential, and a command's end fails only that command's calls. A cluster's worker keeps each dictionary's placement, and uses it if the command names the same edition.

With four workers of 332,000 rows each and TLS, hours 5 to 10 in a row, one run each:

| | A worker's core-ms | The command's, in a local worker |
|---|---|---|
| Before | 210 to 315 | 120 to 170 |
| After | 205 to 285 | 80 to 180 |

So at this size the gain is in the noise; it is in the handshakes that many machines make. A worker's profile is flat: a quarter is the compilers, a tenth the interpreter, and 5% collection.
Code that runs once an hour takes days to settle. Warming it at the start would need a cluster inside the worker, and was not built.

Idle, every process looked for a signal 20 times a second, and every worker told the leader of itself every 2 s. The first now sleeps on a `signalfd`, and the leader sets the interval.
An idle local worker used 0.09 core-seconds in 140 s.

## A lost machine

Its batch is redone by a worker that would then wait for the same machine's node. So a job's later contributions inherit its strikes, and once half of the workers are free,
the others are asked how they are every 100 ms, and doubled after 150 ms of silence.

Five nodes and five workers on four busy cores, 750,000 rows, a healthy load of 1.0 s. A node and its worker were frozen at four moments, the leader and another. Codes were not checked here, only in the tests and the fault check.

| | Eight loads, s |
|---|---|
| Redone after 0.9 s of silence | 2.0 to 2.9, median 2.8 |
| Doubled when it falters | 2.1 to 2.5, median 2.3 |

What is left is the writers' and the leader's patience with a node, and the election.

## Giving memory back

After a first load of 300 million the local worker stayed at 24 GB, unless the machine ran short.

| Option | Verdict |
|---|---|
| G1, which can shrink | Not tried at full size. The writer is tuned for the parallel collector, and a shrunken heap collects during the next hour. |
| Own the free heap with arrays, and `madvise` them | Reasoned only. It can't reach the survivor spaces, and hardly the old one. |
| Leave large commands to a process of their own | The size of an input in S3 is not known in time. |
| Restart when idle after a rare task | Chosen. It costs one cold job. In one run 4.2 GB became 0.16, and the restart took 1.1 s. |

A task's size is the bytes that it read. What it allocates won't do, as a warm one reuses pages.

## One large file

| Option | Verdict |
|---|---|
| Each worker encodes its pages, and the parts are joined | Offsets are not known until all have finished, and each store and format joins in its own way. Not built. |
| Codes travel to one writer | Chosen. They are under 5 bytes a row, and the output is byte for byte that of one process. |

Readers send their blocks' checksums too, so the writer need not read the column for its fingerprint, and still notices other bytes. If it can't reach a reader, the second try reads the whole file.
Only Parquet is cut. Text is judged by evidence from all of its sections, and its writer would parse every row again anyway.

`bitmap` and `import` use the same blocks. Workers make partial bitmaps, or deal pairs into piles, and the command merges or sorts. Neither has been timed on several machines.

## Backups

At first a backup could lie under a `--root`, and only its label kept jobs out. One whose label was lost, or not yet written, was open to every credential that may load.
Backups now have `--backup-root`, which overlaps no root, and which no other job reaches. A worker doesn't start if it sees a backup in a local root. In S3, and deep in a tree, each job's own look still decides.

## Next

1. An import's two sorts, and the merging of bitmaps, still run in the command.
2. The command checks `decode`'s inputs and a rerun's fingerprints, and workers flush each draft by itself.
3. Workers begin no drafts before the commit, as [one process does](several-columns.md#writing-before-the-commit).
4. `--dry-run` with `--own-files`.
