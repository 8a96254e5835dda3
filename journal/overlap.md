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

Waiting for a busy worker would close the gap, but hold an hour behind a backfill. It was not built.

**Beside a backfill of 200 million**, small loads had a p99 of 2.05 s, and the worst took 2.28, against 0.9 above. The cause was not found. That run followed a first load and six hours, with no rest for the disk, and its phases were not kept.
In a smaller one the worst load is no slower than in 0.4.0, though the median is. It is `small-loads --scale 0.15 --dictionary 3000000 --loads 100 --node-memory 3g --load-arg=--memory=2g`, on 3 cores of a busy Xeon, not strictly in turns. 0.5.0 also needs `--max-new`.

| | Worst small load, s | p50, ms | The backfill, s |
|---|---|---|---|
| c2d82069 | 1.39, 1.49, 0.70 | 119, 117, 99 | 30, 27, 26 |
| 0.5.0 | 0.81, 1.08, 0.84 | 130, 139, 141 | 21, 21, 22 |

In both, the worst spends most of its time in its commit phase, and nodes pause for up to 0.5 s.
