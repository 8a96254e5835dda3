# The first load

**Problem.** The first load of 300 million UUIDs took 25 to 33 s, of which 20 were staging. 0.4.0 had taken 19 to 22, and DuckDB takes 9. We took it for a regression of the new cache or index. It was not: in turns, 0.4.0 is the slower. Most of the time is the virtual machine's disk and fresh memory.

## The disk

These figures and the next are from one virtual machine with 32 quiet hyperthreads of Zen 3. A C program wrote three files of random bytes at once, 4 MB a call, around the page cache. GB/s for each 2.1 GB:

| Threads a file | | | | | | | | 17.2 GB, s |
|---|---|---|---|---|---|---|---|---|
| 1, as a node writes | 5.9 | 6.4 | 6.6 | 6.2 | 6.4 | 6.4 | 0.6 | 9.9 |
| 4 | 4.2 | 5.1 | 5.5 | 5.1 | 4.8 | 5.3 | 0.6 | 10.6 |
| 1, while all cores touch fresh memory | 1.6 | 4.5 | 4.1 | 4.2 | 4.3 | 4.7 | 1.6 | 5.8 |

So it takes about 13 GB quickly, and then about half a GB a second. Deleting the files gives the burst back at once, so it is probably the host's page cache. [An earlier entry](direct-io.md#the-first-load-is-still-bound-by-the-disk) had seen the burst.
What it missed is that the benchmark has just spent it on 10 GB of input. DuckDB's one first load of 24.7 s probably met the same.

## Loads of one input

Each is on a new cluster, with cold nodes. They wrote no codes, so only their counts were checked.

| | Seconds | Read, join, commit | Core-seconds: nodes, writer | Nodes' GB |
|---|---|---|---|---|
| 05c36c62, first on a new machine, 10 s after the input was written | 43.4 | 6.3, 3.1, 33.4 | 259, 137 | 33 |
| **05c36c62, minutes later** | **14.4, 14.6, 15.1** | 4.9, 1.9, 7.7 | 164, 109 | 32 |
| c2d82069, between those | 25.1 | 6.8, 0.8, 16.5 | 249, about 155 | 26 |
| Copies kept out of the cache | 15.0 | 4.8, 1.8, 7.8 | 154, 106 | 23 |
| That, and no drafts of the index | 13.0 | 4.8, 1.8, 6.0 | 146, 103 | 21 |

In the first row the disk took 0.4 to 0.5 GB/s for 30 s, with three cores busy. The usual run has three parts:

| Second | Limit | |
|---|---|---|
| 0 to 8 | The cores, 23 to 29 of them busy | No segment can be written before the last of three waves, since each has strings of every hash |
| 8 to 12 | The disk, at 2.5 to 2.9 GB/s | By a wall-clock profile a node's storing thread is never idle, and builders mostly wait for it |
| 12 to 14.4 | The disk, past its burst | Three copies are 14.5 GB |

Collections paused a node for 0.6 s in all. Hardly any of the spooled candidates reached the disk.

## A rest is not enough

The first row differs in two ways: the disk had just taken the input, and the machine's memory and blocks had never been used. We blamed the first alone. Then c379cc1e, on another new machine with a busy host, rested for 30 s,
and still took **27.2 s**: 7.4 reading, 3.5 joining and 15.9 committing. Every code was checked. Its nodes used 317 core-seconds until they were idle, and its writer 148.

So the second counts too. In the first row the nodes spent 138 core-seconds in the kernel, against 29 later, while they grew by the same 31 GB. No run has told the two causes apart.
On a new machine, keeping copies out of the cache would put off touching 10 of those GB, and should be timed there.

## What was not changed

| Option | Why not |
|---|---|
| Keep copies out of the cache | On a used machine it gains no time, and an idle node then reads them in |
| No drafts for large segments | One run, and its gain is in the slow tail, where 0.45 GB is a second. Each replica would hash all strings again afterwards |
| Several writes at once to a file | The disk was slower so |
| One wave, so that the disk starts at second 3 | About 3 s [E]. It needs 9.7 GB of slots, where a worker has 7.5 for a wave, and more partitions. A real first load is shared among workers, which each have one wave already |
| Spare the nodes the merging of waves | With 37.5 million strings on warm nodes, several waves cost them 10.2 and 10.9 core-seconds, and one 9.2 and 9.9. Cold nodes took 28 to 49 |

1.5 times DuckDB's speed would be 6 s, and 270 core-seconds alone take 8.5. The benchmark now rests for 30 s before each side's first load, and then times `dd` on as many bytes. That comparison has not been run at full size; by itself, `dd` took 9.7 and 11.0 s for 14.5 GB.

The worker held 10 GB after these loads, and 17 after one with codes. It [gives that back](workers.md#giving-memory-back) once it has been idle for 210 s.
