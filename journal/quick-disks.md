# Reads that fill a quick disk

A dense node has 12 cores and a disk that ends 300,000 reads and 3 GB a second. The cache was tuned on volumes of 3,000 reads, and two of its constants held such a disk back.
**No real disk of that speed was measured.** The disk's seconds below are modelled. The processor's time is measured, on three cores that other work shared.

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

I feared that the first guess of 43 KiB would confirm itself, since reads are as long as the figure makes them. It doesn't: the samples vary, the shortest sets the next figure, and it falls to 9 KiB within the run.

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

## Left

A thread for each read, and three visits to one lock, are still most of that. At 300,000 reads a second the lock has 3 µs for each. Whether it holds on 12 cores is not known. Submitting reads in batches (io_uring) would remove both.
