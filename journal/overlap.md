# Loads that overlap

## The problem

Eight hours that share four fifths of their new strings took 65.6 s at once, and 33.3 s one after another. They should take no longer.

A trace at `--scale 0.3`, on a busy machine, showed where the difference went:

| | In a row | At once |
|---|---|---|
| Nodes' core-seconds | 83 | 198 |
| Written, merges included | 3.1 GB | 6.0 GB |
| Nodes' peak memory | 4.7 GB | 16.3 GB |

- **Every load staged the shared strings.** In a row, the first hour stores them, and the others find them: 0.1 GB each in place of 0.5.
- **Every replica then dropped them again,** one load at a time, in the commit turn. That was 51 of the nodes' core-seconds, and 8 s with
  most cores idle. Writers then had to look those strings up a second time.
- **The nodes held eight loads' candidates,** and paused for 1 to 2 s to copy them. Writers struck them for it, and sent everything again.

So running at once did more work than running in a row, and one hour already keeps two thirds of the cores busy. No tuning of the rebase
could close that gap.

## Options

| Option | |
|---|---|
| A faster rebase, such as a merge of the two sorted segments | Not built. It would leave the copies, the memory and the second lookup |
| Nodes share candidates between attempts | Not built. One load's segment would depend on another's fate |
| Wait after reading, for all loads that have finished reading | Built in 1440a2a. A writer with little memory sends its first wave while it still reads, so it never waited: 34.9 s against 30.2 |
| Wait before the first wave, for other large loads (**kept**) | Below |

Large loads read at the same time, and send one at a time, in the order in which they were ready. Each takes the newest head as its base
when its turn comes, so it does just the work that it would do in a row. Its reading and writing overlap the others' joins.

The line serves speed alone, and the rebase is still what makes overlapping loads right. A load leaves the line when no load ahead has
ended for as long as it took to get ready, or 10 s. So an hour behind a backfill loses its reading time once more, and no load starves.
Loads under 64 MB of packed rows, and loads in several parts, don't queue.

`bin/bench overlap --load-arg=--memory=8g` at full scale on the EPYC, one run at each commit:

| | In a row | At once | First done |
|---|---|---|---|
| Before | 33.3 s | 65.6 s | 51.4 s |
| 514ec82 | 29.2 s | 29.4 s | 9.5 s |
| 35d6557, where merges also give way to loads | 27.8 s | 25.8 s | 11.7 s |

## Small loads beside a backfill

`bin/bench small-loads --loads 400 --load-arg=--memory=8g`, with a backfill of 200 million strings. At 514ec82 the worst small load took
8.6 s, of which 7.8 s were its commit phase. At 35d6557 the worst took 0.91 and 0.86 s in two runs. The likely cause of the gain is that
large files now go around the page cache, so a small sync no longer waits for gigabytes; many other commits lie between the two. What is
left is the shared disk, and the 500 ms for which an offer waits at a replica that is still copying the backfill.

A large segment also drops its small rivals' strings before its turn, and not inside it. That change was not timed by itself.

## Measured again for 0.5.0

These are single runs on 32 quiet cores of an EPYC of family 25, at 16d9c34e with paged spans and an unused trial of priorities.

**At once is now slower than in a row:** 8.6 s against 5.0, with `overlap --scale 0.3`. A worker takes one command at a time. So loads in a row all get the warm process, and of loads at once all but one start cold.
Four loads at `--scale 0.04`, once each on 3 cores, show that:

| | In a row | At once |
|---|---|---|
| With the worker | 4.6 s | 8.2 |
| All `--local`, as in the first release | 18.8 | 14.3 |

Large loads now [wait for the worker](#waiting-for-the-worker).

**Beside a backfill of 200 million**, small loads had a p99 of 2.05 s, and the worst took 2.28, against 0.9 above. It was [traced later](#what-the-slowest-small-load-waits-for). That run followed a first load and six hours, with no rest for the disk, and its phases were not kept.
In a smaller one the worst load is no slower than in 0.4.0, though the median is. It is `small-loads --scale 0.15 --dictionary 3000000 --loads 100 --node-memory 3g --load-arg=--memory=2g`, on 3 cores of a busy Xeon, not strictly in turns. 0.5.0 also needs `--max-new`.

| | Worst small load, s | p50, ms | The backfill, s |
|---|---|---|---|
| c2d82069 | 1.39, 1.49, 0.70 | 119, 117, 99 | 30, 27, 26 |
| 0.5.0 | 0.81, 1.08, 0.84 | 130, 139, 141 | 21, 21, 22 |

In both, the worst spends most of its time in its commit phase, and nodes pause for up to 0.5 s.

## What the slowest small load waits for

**The 2.05 s was no regression from 0.4.0.** These are `small-loads --loads 200 --dictionary 100000000 --load-arg=--memory=8g`, in turns on 32 quiet cores of family 25:

| | p99 beside the backfill, ms | p50, ms | The backfill, s |
|---|---|---|---|
| c2d82069 | 2,319, 1,103, 956 | 129, 91, 89 | 47, 28.5, 28.4 |
| 76680ac4 | 1,114, 994, 941 | 96, 68, 68 | 26.9, 16.6, 17.8 |

**It waits for syncs.** One backfill of 200 million, into 3 million on 11 cores, ran with Flight Recorder on the nodes, beside samples of `/proc/diskstats`. Its worst small load took 916 ms.

| When | The disk | A small load |
|---|---|---|
| Staging begins | Up to 2.6 GB/s | 340 ms at most |
| Its last 4.5 s | 0.8 GB/s, its burst being spent | 330 to 590 ms: six syncs in a row, of 50 to 100 ms each |
| Indexes and the output are written, and merged files freed | Up to 24 requests in flight | 916 ms: two of those syncs took 340 ms each |

The six are the log for its beginning, its pack file, the folder, the log for its commit, and the file and folder of the receipt. All three nodes and the writer share this disk.
We had suspected the backfill's rebase, but its turn took 28 ms. Its spare copies are too large to be put off.

**One fault was ours.** A backfill of 50 million on a busy disk had a small load of 2.7 s. Besides slow syncs, two nodes kept its requests at `Replica`'s monitor for 0.7 and 0.8 s,
and one was sampled closing the backfill's spool inside it. Closing a deleted file frees its blocks. Merged pack and index files were closed inside monitors too, which held up a pulse for 1.07 s in the large run.
Since 0b90b30f all three are closed outside. `SlowCloseTest` stalls a spool's and a pack's close, and a load then never ended. **The benchmark shows no gain from it:** see the first row below, from another machine than the table above.

**Lost: ranking a file's last block and its sync** (774d32cf, taken out in 25bc41fd). Those bypass `DiskQueue`, so index files' last blocks go out all at once, and nothing gives way to a small load. The same command, in turns:

| | p99, ms | Worst, ms | The backfill's commit phase, s |
|---|---|---|---|
| Closing outside the monitors | 902, 1,715, 1,248 | 920, 2,472, 2,019 | 9.2, 5.5, 5.6 |
| And ranking | 1,007, 932, 851 | 1,270, 2,286, 871 | 19.4, 18.6, 12.5 |

It may help the p99, but the backfill pays too much, for a reason that was not traced. Every worst load over 2 s came in a run whose backfill took 2.4 to 3.8 s to write its output, against 0.5 to 0.8.

Next: fewer syncs in a row, starting with the receipt's two. And a backfill that any load has passed is rewritten whole soon after its commit (`Compaction.choose`), even with nothing dropped. The nodes wrote 26 GB to store 13.

## Waiting for the worker

| Option | |
|---|---|
| Several commands in the worker at once | Not built. They would share its memory and its umask |
| Every command waits | Not built. An hour would sit out a backfill, and two parts would wait for each other |
| Wait for a fixed time | Not built. The last of eight would wait, and then still start cold |
| A large load waits while the worker's command is under 3 s old (**kept**, 654a71a3) | Below |

A command that has run for 3 s may be a backfill, so those that wait start their own JVMs, and later ones don't wait. Nobody waits for over 30 s in all. The worker is unchanged: the launcher reads the age from its `.busy` file.
Large means 32 MiB of local files. Loads from S3 or standard input, parts and `--on-workers` never wait.

`bin/bench overlap --scale 0.04 --node-memory 1500m`, eight loads, in turns on 4 cores of a busy machine, with every answer checked:

| | In a row, s | At once, s | Core-seconds at once | Writers' peak, GB |
|---|---|---|---|---|
| 76680ac4 | 5.06, 5.01, 4.49 | 13.4, 10.5, 13.6 | 52, 40, 52 | 4.2, 3.8, 4.1 |
| Waiting | 5.48, 5.09, 4.91 | 5.25, 4.35, 4.97 | 19, 16, 18 | 1.8, 1.8, 1.7 |

The costs:

- An hour that starts within 3 s of a backfill loses the rest of those seconds. So do overlapping hours that each take over 3 s, and they gain nothing.
- Every load's launcher runs `flock` and `find`, 7 ms on these cores. The loads in a row were 10 to 50 ms slower each, and the rest of that was not explained.

**The benchmark could miss the worker.** It knew it by its command line, which Java cuts at 4,096 bytes. From a checkout with a path of 25 characters, the worker's processor time and memory were left out, until dff4ba1c.
The sign is a `writer_peak_gb` under 0.1.
