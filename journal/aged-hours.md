# What is left of the aged hours

**Problem.** A year's steady hour took 6.4 s and its worst 17.6 to 18.1, against goals of 6 and 16. [About 1 s](cache.md#where-a-years-hour-goes) was the rig's writers, which started cold. The real job runs on warm workers.

All runs are `bin/aged-hour --cache 0`, and every code was checked. The years had 4 nodes and 4 writers, on 4 cores of a machine under a load of 75 to 190.

## Warm workers: a change of method, and no gain

`--workers` starts a worker for each writer, warms it with five hours, and then plays each kind twice, in turns. The product is the same in both columns, about as of 16d9c34e, and so are its reads.

| Seconds | Cold writers | Warm workers | The busiest disk's |
|---|---|---|---|
| A year: steady | 6.7, 6.9, 7.1; and 6.7, 6.8, 6.9 | 6.1, 6.2, 5.9; and 6.1, 6.3, 6.1 | 5.6 to 6.2 |
| The same, beside a small dictionary that a killed run had left | 7.0, 7.0, 6.7 | 6.3, 6.0, 6.5 | 5.8 to 6.3 |
| Worst | 17.4, 17.7, 17.6 | 16.5, 16.3, 16.9 | 16.0 to 16.3 |
| Merging | 7.3; and 8.6, 7.8, 8.0 | 6.6; and 7.0, 7.7, 7.5 | 6.6 to 8.6 |
| Busy | 20.7; and 23.7, 26.1, 25.3 | 20.0; and 25.5, 26.2, 26.4 | 19.9 to 26.5 |
| Half the cache: steady | 12.2, 11.8, 12.0 | 11.0, 11.5, 11.4 | 10.6 to 11.2 |
| Worst | 25.2, 25.1, 24.9 | 24.3, 24.0, 24.0 | 23.5 to 23.9 |
| Two years: steady | 11.8, 11.4, 11.7 | 10.7, 10.1, 10.3 | 10.0 to 10.9 |
| Worst | 29.9, 34.0, 35.2 | 29.9, 34.8, 34.6 | 28.0 to 34.2 |

Neither column is the real job's. A rig's writer has a fiftieth of the rows, so the warm one leaves out most of a real writer's work. One run's later hours are [further down](#a-wrong-price-for-an-operation), and in no median.

**Both goals are still missed, by 2 and 3%, because of the disk.** Such a warm hour ends at most 0.6 s after its busiest disk could. The worst hour makes 47,600 reads, where [the floor](cache.md#the-floor) is 46,000, or 15.3 s.
What could be saved is small, and was not built. Ending a read before its group of 256 keys ends is worth 1.5%, and risks a second read. Halving the cache's room for lookups is worth about 2% of a steady hour, at pinned reads' cost. Both were worked out.

**Beside `verify` the goal of 1.2 times was missed.** In the slow hours a node read 3,100 to 3,400 MB, against 2,600 to 2,700 in the quick ones and 2,030 alone. [Both causes](#the-busy-hour-traced) are now fixed.
A background read keeps its full size in the rig, so it holds the disk fifty times as long as a real one would. **Beside a merge** the median is 1.15 times cold and 1.19 warm, and the worst 1.26.

## Failures

At 45 days, with `--nodes 32 --shrink 64 --writers 16` on 32 quiet cores, at bd151330, with cold writers:

| | Seconds | Strikes | The busiest disk's |
|---|---|---|---|
| Usual | 1.7, 1.6, 1.8 | 0 | 1.5, 2.1, 1.5 |
| Evicted; uneven | 1.5, 1.6, 1.6; 1.5, 1.7 | 0 | 2.0, 1.9, 2.1; 1.6, 1.5 |
| Killed | 5.3, 5.2, 6.0 | 1 | 4.0, 3.8, 3.9 |
| Frozen | 4.7, 4.1, 4.6 | 1 | 2.7, 2.6, 2.5 |
| Slow | 1.6, 1.9, 1.9 | 0 | 1.5, 1.8, 1.5, at the usual rates |
| Until ready; the hour after | 26.8, 27.1, 27.2; 2.1, 2.6, 2.3 | 0 | 24.0 to 24.5; 2.1 |

The run's time ended before the third uneven hour. The hour after a restart is 1.24, 1.63 and 1.28 times its run's usual one: the nodes' code is cold, and takes 25 core-seconds in place of 9.

A failure in a year's steady hour (`--failing-hour steady`, once each) costs far more: killed 16.6 s, frozen 15.6, and slow 18.1, each with one strike. The busiest disk needed 14 to 16.
A stand-in keeps none of those shards' index in memory. Among 4 nodes it gets a third of them, and among 250 a quarter.

## Three earlier changes, each by itself

[These](cache.md#each-change) had only been timed together with others. Each was switched off in a copy, for three steady hours with cold writers. The runs were not alternated.

| The median disk's seconds | With | Without |
|---|---|---|
| Warming merged slabs by age | 6.1, 5.8, 5.6 | 5.8, 5.6, 5.8 |
| `HeldPages`, with half the cache | 10.8, 10.0, 10.3 | 10.7, 11.2, 10.6 |
| Keeping small runs first, with half the cache | 10.8, 10.0, 10.3 | 10.1, 10.1, 10.4 |

Only `HeldPages` shows a gain, of about 4%, which is near the noise. [Filters](filters.md) now make the whole index fit, so its order no longer matters here. It may with too little cache for filters, which was not run.

An hour of only new strings takes 0.007 reads a string, and a pinned decode or encode 0.994 a key, in one run each.

## A wrong price for an operation

In one run, six merging hours took 7.5 to 8.9 s. The six worst hours after them took 24.7 to 26.5, and five busy ones 26.7 to 28.4, before a sixth took 20.8. Worst hours made 40,000 reads of 82 KB, in place of 48,000 of 43 KB, so `DiskRates` must have had too high a figure.
The last four hours at two years look the same, on the busiest disk. The likely cause is the rig, which lifts its caps between hours. A trace showed one such uncapped sample, of 89 KiB a read, and none from six steady hours, so one stays for long.

**It can also stick at full size.** The figure changes only if recent reads lie on both sides of it. In a unit test, long reads during a burst set it to 255 KiB, and 20,000 reads of 80 KiB on the slow disk left it there.

4c2e8261 forgets the figure once three samples in a row are under half of both limits, and passes that test. It was removed, since no run showed a gain. Merging hours, an uncapped `verify` and an uncapped replay
each failed to bring the slow hours back, and the rig's hours give too few samples for the rule to act soon.

## The busy hour, traced

A copy of `DiskQueue` logged each operation's priority, length and end, and the figure. There were two causes, both the product's. The runs are a year old, on 6 cores that also ran builds and tests, with the trace on in both versions.

### A turn was one read, however long

Upkeep gets one read in 128, so that it can't starve. A check reads a megabyte, and a load 43 KB. In a busy hour a node's 950 reads let 7 of those pass, which is 18% more bytes, at any `--shrink`.

A read now takes a turn for each 256 KiB, as cloud volumes count it. By itself, in turns, the busy hour went from 19.9, 20.1 and 19.9 s to 18.5, 19.8 and 18.5. In the 19.8, two nodes had the wrong price.

It costs `verify` its speed while loads fill the disk: about 5 MB a second in place of 20, worked out. Its patience rose from 200 to 500 ns a byte, so it also waits longer for a node that never answers.
The rest of the gap is one or two such turns, and the reads under way when the load arrives, each of which holds the rig's disk for 0.4 s.

### The price came from the start

A node warms its cache before the rig caps its disk. That often leaves one sample, of 90,000 to 360,000 reads a second and about 60 or 80 KiB each. It beats all later ones on both rates, so their ratio is only its reads' length.
It does nothing until a sample has reads *shorter* than the figure, as a steady or merging hour's are. The figure then jumps to 60 or 80, and plans make reads that long, which seem to confirm it.
In these traces it was never a merge between hours, as had been guessed. A volume that starts with burst credit does the same as the rig.

`--kinds merging,worst,busy --hours 1` showed it in three runs of three. These are in turns, and the new version has both changes. Only the price matters to `worst`.

| Seconds | Before (76680ac4) | After |
|---|---|---|
| Merging | 7.4, 7.7, 7.4 | 7.7, 8.5, 6.9 |
| Then worst | 24.5, 23.9, 20.7 | 17.5, 19.0, 17.4 |
| Its busiest disk's MB | 3,075, 2,983, 2,629 | 2,117, 2,153, 2,074 |
| Then busy | 27.2, 25.9, 22.3 | 18.6, 19.1, 18.8 |

**The rule.** Another length of read lowers only one rate, so a sample that is 1.5 times off on *both* is of another disk. `DiskRates` keeps the usual rates of its last 8 s at a limit.
It learns nothing from a faster sample until that speed is usual, and starts afresh after three slower ones in a row.

The rig has at most three samples an hour, and a real node 180. So rules were compared in a model at full size: five rounds of plans an hour, whose reads follow the figure, and 3% of noise in a sample's time.
These are the mean seconds of hours 5 to 12, over ten seeds. They are not measurements.

| Operations and MiB a second | Before | 4c2e8261 | No window, and afresh under 0.8 of the best rates | Chosen |
|---|---|---|---|---|
| 3,000 and 125 | 16.2 | 16.2 | 16.1 | 16.2 |
| That, after four hours at 250 MiB | 17.3 | 16.4 | 16.3 | 16.4 |
| That, after four at 1,000 | 42.3 | 16.8 | 16.8 | 16.8 |
| That, after four at 16,000 operations | 17.6 | 16.4 | 16.2 | 16.4 |
| 16,000 and 125, three times as fast for each hour's first 0.5 s | 5.3 | 7.5 | 7.7 | 5.3 |
| 3,000 and 500, with 10% of noise | 9.2 | 9.2 | 15.4 | 9.3 |
| 500 and 100, after four at 3,500 and 170 | 57.6 | 58.7 | | 58.7 |

Rules that compare with the *best* sample forget a good figure at every short burst. Only dropping the faster samples left the third row at 42.3, and lowering the figure by a third in place of starting afresh gave 21.6.

**A burst of bytes alone,** too short to become usual, could still raise the figure if it met long reads. So a rise by over half is now in doubt for 8 s at a limit. If three samples in a row fall clearly short of both of the limits that it rests on, the earlier figure comes back.
Unlike 4c2e8261 it never forgets a figure that has lasted. `DiskRatesTest` has four such bursts, and all stuck before. The model above was not run again, and no volume that really bursts was tried.

### The hours after both changes

As of a83d1b84, traced, with both ages' rigs sharing 6 cores.

| Seconds | Cold writers | Warm workers | The busiest disk's |
|---|---|---|---|
| A year: steady | 7.1, 7.9, 7.4 | 6.4, 6.5, 6.2 | 6.1 to 6.5 |
| Merging | 7.8, 7.9, 7.6 | 6.7, 6.5, 6.7 | 6.5 to 7.9 |
| Worst | 17.3, 17.8, 17.6 | 16.7, 16.8, 16.7 | 16.2 to 16.5 |
| Busy | 18.5, 18.7, 18.9 | 17.7, 17.8, 18.4 | 17.7 to 18.8 |
| Two years: steady | 12.7, 12.2, 12.7 | | 11.3 to 12.4 |
| The old version, in turns with it | 12.4, 12.4, 12.9 | | 11.2 to 11.6 |
| Two years: worst | 30.2, 29.9, 29.8, 29.9, 30.4, 29.4 | | 27.7 to 29.3 |
| The old version, in turns with it | 29.6, 31.0, 30.4, 30.4, 29.9, 33.2 | | 27.9 to 30.5 |

In the 33.2, one node's figure rose to 60 KiB, and it did in no other hour of the old version. So the earlier 34 s at two years was most likely the price too.
A year's steady hour is 0.3 to 0.5 s slower than at first, and so is its disk. That row was not run in turns with the old version, and the cause is not known.

## 45 days again, for 0.5.0

At 327505f3, with `--nodes 32 --shrink 64 --writers 16` and cold writers, on 28 cores of a shared machine. Each of three runs started the nodes afresh.

| | Seconds | Strikes | The busiest disk's |
|---|---|---|---|
| The first usual hour | 3.3, 2.6, 2.1 | 0 | 1.5, 1.5, 2.0 |
| Evicted | 2.2, 2.2, 1.9 | 0 | 1.5, 1.5, 1.5 |
| Uneven | 2.5, 3.0, 2.3 | 0 | 1.1, 2.0, 1.5 |
| Killed | 5.3, 6.1, 5.5 | 1 | 4.1, 4.0, 3.8 |
| Frozen | 5.3, 5.6, 5.0 | 1 | 2.4, 4.0, 2.5 |
| Slow | 2.6, 3.1, 2.2 | 0 | 2.3, 2.0, 2.2, at the usual rates |
| Until ready; the hour after | 27.4, 27.2, 27.4; 2.8, 2.9, 2.9 | 0 | 24.2 to 24.3; 2.0 to 2.2 |

Every goal is met, but the medians are 0.2 to 0.9 s above [the first ones](#failures). Hours on uncapped disks took as long, with medians of 2.2 to 2.7 s, so the processor sets them: the cold writers take about 21 core-seconds.

So the usual hour was run in turns with 76680ac4, which is from before these changes, on one cluster and 32 cores that were nearly idle. It is no slower.

| Seconds, with no strike | First turn | Second | Third |
|---|---|---|---|
| 76680ac4 | 1.8, 1.5, 1.4 | 1.9, 1.9, 1.8 | 2.3, 2.3, 1.8 |
| 8e1a9b54 | 1.9, 1.8, 1.7 | 1.9, 1.7, 1.3 | 1.5, 1.8, 1.4 |
