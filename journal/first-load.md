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

## Three changes in turns

`trial/run.sh` at 858a2428 timed three changes, each by itself, on a new machine of 32 EPYC hyperthreads. 63ea5584 removed them all. To tell the two causes above apart, a C program first touched 100 GB of memory.
Each load had a new cluster, and a standard hour followed it after 2 s. The rows are in the order run. Every code was checked in the rows marked ✓, and only the count of new strings in the rest.

| | Load, s | GB that the disk took quickly | Core-seconds: nodes, writer | Their GB | The hour, s |
|---|---|---|---|---|---|
| Unchanged | 20.8 | 9, and a second burst | 160, 99 | 32, 10 | 2.85 |
| **`dd`, 14.5 GB** | **15.0** | | | | |
| Copies around the cache ✓ | 14.5 | all | 154, 101 | 23, 10 | 3.91 |
| One wave, 8,192 partitions ✓ | 12.9 | all | 151, 140 | 32, 24 | 4.04 |
| 8 builders a node, not 32 | 23.3 | 9 | 148, 97 | 32, 10 | 8.27 |
| Unchanged | 23.4 | 8 | 146, 103 | 33, 10 | 4.80 |
| Copies around the cache | 22.1 | 9 | 138, 100 | 23, 10 | 2.54 |
| One wave | 22.1 | 9 | 133, 133 | 32, 24 | 2.44 |
| 8 builders | 21.3 | 9 | 135, 90 | 32, 10 | 5.75 |
| Unchanged | 22.5 | 9 | 139, 90 | 33, 10 | 3.00 |
| 8 builders | 22.2 | 9 | 143, 93 | 32, 10 | 2.59 |
| **`dd`, 14.5 GB** | **17.1** | | | | |

Time ran out before the third runs of the first two changes, and before all three together.

**The disk sets the time, whatever the code.** In all eight slow runs the disk took about 9 GB quickly, and then 0.45 to 0.5 GB/s for about 12 s (6 in the first), with under two cores busy.
The load is 1.2 to 1.6 times `dd`, which wrote zeros in three files at once. The difference is about the 6 s before its first segment, which needs the whole input read. The bytes can't shrink: they are 16 for each copy of a random UUID.

**Fresh memory is a second cause, and adds to it.** Touching a GB for the first time cost 4.2 core-seconds, and later 0.3. So a load's 42 GB cost about 160 core-seconds more on a new machine [E], which matches the 138 against 29 in the kernel above.
With memory touched, even the machine's first load spent only 31 there, and took 20.8 s, where other machines' first had taken 27 to 43.

| Change | Why it was removed |
|---|---|
| Copies around the cache, dd57cef2 | It saves 9 GB during the load, and no time that shows. The nodes read the copies back afterwards: one of its two hours took them 55 core-seconds, against 27 to 42. On a new machine it should save 35 core-seconds [E], which was not timed |
| One wave, efbb0dee | Reading falls from 4.8 s to 2.8, but joining rises from 1.7 to 6, and the writer takes 35 core-seconds and 14 GB more. The disk starts about 2 s sooner, but the cores then feed it only 1.5 GB/s |
| 8 builders, efbb0dee | The first segments come no sooner that shows, and the time is the same |

The 14.5 and 12.9 s look like gains, and can't be taken for them. Both came just after `dd`'s files were deleted, and the disk never left its burst. The unchanged code took 14.4 to 15.1 s when it met no more than the end of one.
One wave may gain 2 s on a disk that stays quick; one run can't say.
