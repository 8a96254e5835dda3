# Reads that fill a quick disk

A dense node has 12 cores and a disk that ends 300,000 reads and 3 GB a second. The cache was tuned on volumes of 3,000 reads, and two of its constants held such a disk back.
**No real disk of that speed was measured.** Each section says what its disk was. The processor's time is measured, on three or four cores that other work shared.

## The price of a read

`ReadPlan` reads across gaps until the disk's two limits are even. `DiskRates` never priced a read under 16 µs, which is what it costs one core. So this disk seemed to end 62,500 reads a second, and a read seemed worth 48 KB and not 10.
The floor is now 16 µs divided by half of the cores. The other half is left to the searches.

`ReadPriceTest` runs the real plan and the real learning against a modelled disk, for 400,000 pages drawn at random. With one core the rule is the old one.

| Disk: reads and MB a second | Pages wanted | Old: reads; GB; modelled seconds | With 12 cores |
|---|---|---|---|
| 300,000; 3,000 | 1 in 42 | 211,000; 10.2; 3.42 | 310,000; 3.2; **1.23** |
| 300,000; 3,000 | 1 in 8 | 110,000; 5.3; 1.78 | 230,000; 2.4; **0.90** |
| 100,000; 1,000 | 1 in 42 | 281,000; 4.6; 4.80 | 310,000; 3.2; **3.68** |
| 16,000; 1,000 | 1 in 42 | 195,000; 12.2; 14.6 | the same |
| 7,000; 70 | 1 in 42 | 310,000; 3.2; 52.6 | the same |
| 3,000; 125 | 1 in 42 | 220,000; 9.2; 89.9 | the same |

The floor never binds under 62,500 reads a second, so slow disks can't change. The price of the gain is more reads, each of which takes the processor 14 µs or so: 1.4 core-seconds more in the first row, less the copying of 7 GB.

I feared that the first guess of 43 KiB would confirm itself, since reads are as long as the figure makes them. In this model it doesn't: the samples vary, the shortest sets the next figure, and it falls to 9 KiB within the run. On real nodes [it did](#measuring-the-disk).

## The queue's depth

At 200 µs a read, 32 reads at once make 160,000 a second at most, and 128 make 640,000. That is arithmetic; the gain was not timed.

| Option | Verdict |
|---|---|
| 128 wherever the cache is large | Rejected. At 3,000 reads a second a user's lone read would wait 43 ms behind a load's, and not 11. |
| **As many as the disk ends in 1 ms, from 32 to 128, and at most 12 a core** | Chosen. Disks under 32,000 reads a second keep 32, and on others the wait stays near 1 ms. |

The rate is the lower of the usual one and the latest sample's, so the queue is shallow again within two samples (512 reads) of a burst's end. `DiskQueueTest` checks the depths.

The rule can't see whether depth is what holds a disk back. One that is full at 32 gets more threads for nothing, which the next table prices. And a remote disk that takes over 1 ms for each read stays at 32, however many it could take.

## The queue's own cost

After each read, the queue went through every job at the disk, under its one lock, to find the waits that had advanced. That grew with the depth. It now goes through the waits, of which there is one for each search.

Twelve threads ran 96,000 operations that only sleep. The figures are core-µs an operation for the whole process, from six warm runs of each, old and new in turn. Both were pinned to the depth.

| Depth | Old | New |
|---|---|---|
| 32 | 11.1 to 21.5 | 9.2 to 12.1 |
| 128 | 26.4 to 32.2 | 16.8 to 21.3 |

So the deeper queue alone would have cost 10 µs more a read. With both changes, a read at 128 costs about what one at 32 did. The runs at 128 slept four times as long, to keep the rate.

## Reads in groups

A thread for each read, and three visits to one lock, were still most of a read's cost. Now one thread gives the kernel up to 16 reads by `io_submit`, and waits for them all. io_uring would do the same, but Docker's default profile forbids it.

`ReadBenchmark` reads scattered pages of a 3 GB file through the cache, on a real virtual disk and four busy cores. Figures are the ranges of its five warm rounds.

| | Reads a second | Core-µs a read |
|---|---|---|
| A thread for each | 90,000 to 108,000 | 22.6 to 24.1 |
| **In groups** | 103,000 to 114,000; in another run, 115,000 to 124,000 | **11.6 to 12.5** |
| The floor: `fio`, with four jobs of 32 reads in batches of 16 | 117,000 | 10.1 |

That disk ends no more than about 120,000. So the cache was also run on a modelled one, which sleeps for 300,000 reads a second and 100 µs of latency, with twelve searches and the full-size table of a 60 GB cache. It leaves out the kernel's time.

| | Reads a second | Core-µs a read |
|---|---|---|
| A thread for each | 113,000 to 125,000 | 24 to 26 |
| **In groups** | **271,000 to 274,000** | 4.5 to 4.7 |
| In groups, with ten times as quick a disk and an empty cache | 559,000 to 581,000 | 2.9 to 3.8 |

So the locks hold, at least on four cores. That table takes 511 MB of heap, and a pass that plans what to keep takes 0.6 s.

A review of the first version found two faults, and `ReadsTogetherTest` now has both.

- The JDK hides its descriptors, so a file is opened a second time, by name. Another file may have taken that name. The two must now be the same inode.
- Only `io_setup` was tried beforehand. A container that forbade only `io_getevents` would have had reads that never end. All three calls are now tried, and the test forbids each by a real seccomp filter.

A read that fails or comes short in a group is done again alone, which gives the usual error.

## Measuring the disk

`DiskRates` learns the price from loads' own reads. On a dense node those are all about as long as its last guess made them, so it stayed near the first guess of 43 KiB. `DiskTrial` measures the price, with batches of the shortest and the longest reads.
These are five hours of one full-size shard each, with its disk capped at 7,000 reads and 70 MB a second.

| | Seconds | Reads | GB |
|---|---|---|---|
| Learned from loads | 39.8, 33.9, 25.5, 29.3, 38.4 | 68,000 to 81,000 | 1.8 to 2.6 |
| **Measured** | 16.1, 14.9, 15.9, 14.8, 14.7 | 102,000 to 103,000 | 1.0 |

Only nodes with an old level do it, since their loads wait mostly for the disk. It takes about 15 s of reads, after a start and daily. The outcome is saved, so that an hour just after a restart has it.

## Limits that share the disk's time

`ReadPlan` took a disk's time to be that of its reads or of its bytes, whichever is longer. That is true of cloud volumes and of the kernel's caps, so no benchmark could show it wrong.
But the one real disk at hand charged about 6 µs for a read and 0.5 for each KiB, added together. There, reading across long gaps buys few reads with many bytes.

| Rule | A shard's hour, modelled: separate limits | Shared limits |
|---|---|---|
| Close gaps until the two limits are even | **13.2 s** | 20.9 s |
| Close gaps of up to two pages | 15.1 | 17.9 |
| Close gaps of one page | 16.1 | **17.7** |

The model has fewer reads than the real hour, which takes 14.7 s in the first cell. So shared limits would take about 23 s by the old rule, and 20 by the best.

No one rule is best for both, so the trial now also times reads that meet both limits at once. How far they are slowed gives the longest gap that pays, and on separate limits there is none.
On the real disk, with the pages of a shard's hour, eight rounds of each rule in turns gave this:

| | Reads | MiB | Seconds: median (worst) | Core-seconds: median |
|---|---|---|---|---|
| Until the limits are even | 105,000 | 2,015 | 2.54 (2.80) | 2.99 |
| **Gaps of up to three pages** | 146,000 | 991 | **2.18** (2.71) | **2.51** |

That run set the gap from the measured price, as for limits that share all of the time. `DiskTrialTest` checks that the trial tells the two kinds apart, on modelled disks.

## Background work's share

Background work gets one turn after 128 of a load's reads, and a turn was 256 KiB. Where a read is worth 10 KB, that is a sixth of the disk. A turn is now six reads' worth, so the share is a twentieth on any disk, which `DiskQueueTest` checks.

I expected that to shorten [the scaled-down hours](dense-machines.md) beside background work, and it hardly did: 18.0 s before and after beside a merge, and 33.4 against 32.8 beside a repair.
There, background reads get in whenever a node's few searches have none waiting. It stays, since a full-size node has twelve searches, and its queue is seldom empty.

A load's plan also took all of the disk's bytes for its own, so those turns came on top of its time. A tried price is now lowered by each waiting priority's share.
After a restart at 1/100, the disk's time for the hour's bytes was 23.3 s and for its reads 20.8. Now they are 22.1 and 22.2, with a tenth more strings.

## The gaps between a search's steps

A search's reads come in batches. Background reads started whenever fewer than four of a batch were left, and four more started before the next batch came. On a small node that was dozens of long reads an hour.

| Option | Verdict |
|---|---|
| Background work waits while any read of a load's is under way, or has just ended | Rejected. Steady lookups of single keys would leave a repair a twentieth of their own few reads. |
| A rest after each background read, as writes have | Rejected. Its length includes the wait behind the load, so the promised twentieth would become a fiftieth. |
| A slower trickle during loads | Rejected. Read-backs, repairs and the filling of the cache don't go through it. |
| **It waits through a batch that more than fills the queue, and then for as long as one long read takes** | Chosen. The pause is never longer than such a batch, and light traffic never starts it. |

The first three were only reasoned. [The chosen one](dense-machines.md#beside-background-work) took away the 2.8 s that a repair added to the hour, and shortened the hour beside folds by 0.2 to 1.2 s.

## Fewer bytes, or less time

A shard's worst hour was meant to read at most 0.8 GB, and reads 1.0. By a model, it would read about 0.7 with no gaps. e7074f5f reads across no gap that is longer than a read is worth. Both ran two hours on one full-size shard, with its disk capped.

| | Reads | GB | The disk's seconds | Wall |
|---|---|---|---|---|
| **Until the two limits are even** | 102,500 | 1.00 | **14.6** | 15.3, 16.3 |
| e7074f5f | 113,700 | **0.79** | 16.2 | 16.7, 17.6 |

That build meets both of the target's counts, and makes users wait 11% longer, so it was removed. On a disk whose bytes do cost time, [the trial](#limits-that-share-the-disks-time) finds that out and shortens the gaps by itself.

## A trial that one slow second misled

On a busy machine, one trial of the same capped disk gave a price with which the hour made 121,000 reads, and took the disk 17.3 s in place of 14.6. The price stays for a day.
A pause or a busy processor can only slow a batch, so each step's last batch now runs twice, and the quicker counts. The trial takes half as long again. `DiskTrialTest` pauses it at six places, of which five misled it before.
The storms' slices are too small for a trial to succeed, so `TriedDiskTest` runs it on the simulator's disk, and catches two planted bugs.

## Leaving out the gaps

A read's bytes were copied to the heap with their gaps, again without them, and then to the cache. Now only the wanted pages leave the kernel's block, unless the cache has room to keep the gaps.

A full-size shard's worst hour then took 3.15 core-seconds, as the median of seven on a busy EPYC with the disk capped. The first took 4.16, and the rest 3.0 to 3.4. **Its own gain is not known.**
The build without it took 3.76 at the same time, but its trial of the disk chose another price: 121,000 reads and 0.72 GB, against 101,000 and 1.04. In other runs on that machine it took 3.3 to 4.8.
In a profile, the kernel's reads are 30% of the hour and the searches 22%. Copying from the block is now 2%.

`GroupedReadsTest` runs the cache on a real disk and looks at its bytes with no checksums, which would hide a wrong page behind a second read. It catches four planted bugs.

## Left

- A node with no old level doesn't measure its disk, and takes its limits to be separate.
