# Merging pack files in tiers

## The problem

Past 256 files, a node merged its four cheapest neighbours. That keeps all files near one size, so each new hour soon joins a large file, which is written again whole. Run on sizes alone, five years of the standard hour wrote each byte up to 30 times.
No search gains by these merges. They only bound the open files and the slabs on the heap.

The aim was at most 4 writes, with bounded files and a bounded worst hour, and no loss for small loads, erasures or a disk that is short of room.

## The rule

Small files are merged by eights as before, until they are *full* at 32 MiB. Past 640 files, the node merges the cheapest neighbours that come to eight times the largest of them. If there are none it tries seven times, and so on down to two.
No result may exceed five times the mean file, 32 GiB, or half of the free room.

- Asking for growth, and not for a count of like files, lets uneven hours merge. The number of inputs follows from it.
- There is one threshold, and each merge takes the count back under it. So merges come one at a time.
- A node whose heap can't hold the slabs of 640 files in a sixteenth of itself uses fewer, down to the old 256. That goes by its count of replicas and not of slabs, so it doesn't swing with each merge.
- A merge of 16 files or more used to count as overdue, and didn't give way to loads. A tier can have that many, so only small files now count.

## Results

**All of these are simulated,** with the real policies on sizes alone. `PackAgeingTest` keeps the new one's. *Uneven* hours follow the day by ±60%, with noise of about 40%.
*An erasure* is the expected size of the file that holds a random value, averaged over the years. Each cell is old → new.

| Nodes, loads | Writes of each byte | Most files | Worst hour, GB | An erasure, GB |
|---|---|---|---|---|
| 6, even | 22.5 → **3.2** | 384 → 640 | 34 → 34 | 18.4 → 9.7 |
| 6, uneven | 22.5 → **3.9** | 400 → 652 | 34 → 35 | 18.9 → 13.1 |
| 12, even | 29.7 → **3.2** | 256 → 640 | 34 → 34 | 11.0 → 5.2 |
| 12, uneven | 17.9 → **3.5** | 279 → 640 | 34 → 29 | 11.2 → 7.5 |
| 18, even | 29.7 → **3.2** | 256 → 640 | 23 → 23 | 7.4 → 3.4 |
| 18, uneven | 6.4 → **3.6** | 256 → 640 | 29 → 21 | 7.4 → 5.3 |
| 250, even | 6.0 → **3.1** | 256 → 640 | 2.0 → 1.5 | 0.58 → 0.23 |
| 250, uneven | 4.4 → **3.2** | 256 → 640 | 2.0 → 1.6 | 0.55 → 0.33 |
| 18, eight uneven loads an hour | 7.6 → 4.6 | 256 → 640 | 38 → 21 | 7.6 → 5.3 |
| 250, a load a minute, one year | 5.4 → 4.7 | 255 → 639 | 0.3 → 0.4 | 0.13 → 0.06 |
| 100, uneven, room for merges of 2 GiB | 5.2 → 3.4 | 414 → 640 | 2.3 → 2.1 | 1.09 → 0.73 |
| The same, 1 GiB | 4.0 → 3.4 | 704 → 939 | 1.2 → 1.5 | 0.69 → 0.57 |

Sampled every 100 hours, an erasure never cost more than before. Frequent loads miss 4, because of the small merges that come first.
The old figure of 30 needs hours of exactly one size, or files near 32 GiB. With uneven hours on 18 nodes it was only 6.4.

**By itself,** the rule at the old 256 files takes 18 uneven nodes from 6.4 to 4.4 writes, with at most 272 files. The higher threshold takes them on to 3.6, and is what keeps erasures from costing more.

## What it costs

- A large dictionary has 2.5 times the files, and so the slabs, the descriptors and the directories to read at a start. Choosing a merge goes through all of its slabs too. None of that was timed.
- With hours of exactly one size, the largest file is at times 1.75 times what it was. With uneven ones it never was larger.
- Once files can't pair up within 32 GiB, their number grows with the data, as it did.

## What failed

| Tried | Result |
|---|---|
| Eightfold growth past 256 files, twofold past 512, and no limit on size | 2.9 to 4.7 writes. But on 250 uneven nodes an erasure rewrote 3.4 GB against 0.55, and the largest file was 9.4 GB against 2.0. Tiers make files unequal, and equal files are the best for erasures. |
| The same, with results limited to a 64th or a 128th of the data | The count stayed over 256 while the limit held a tier back. When the limit passed it, the whole tier fell due at once: 477 GB in one hour, and 800 with 768 files. Hence the single threshold. |
| Eightfold, or else twofold, with nothing between | Up to 7.5 writes. |
| One threshold of 512, limited to a 64th | 4.1 writes on 6 uneven nodes, and erasures on 18 cost 9.0 GB against 7.5. |
| Never less than threefold or fourfold | 3.0 to 3.5 writes, but 830 to 1,160 files on 6 uneven nodes. |
| Up to sixteenfold | 2.9 writes for even hours, and no gain for uneven ones. Erasures on 6 even nodes cost 16 GB against 10. |

## Under faults

The simulator's files never reached 32 MiB, so no seed had ever merged full files. In a quarter of the seeds every file now counts as full, and two to five files are the most. The case `R8_FULL_FILES_MERGED` is reached
when such a node, which never repaired, has a slab on its disk that took in an earlier version.

The first form of that test was too loose: with the tiers switched off, 4 of 44 seeds still reached it, all of them with moved shards. It now also asks that the shard is whole, and those four no longer do.

The first 128 such seeds all passed, and 90 reached the case. Of those, 14 also had an erasure, 16 an import, 16 a restore of a dropped dictionary, 13 a restore of every disk, 27 a full disk and 30 a power loss.

## Small files between full ones

A tester (a model) alternated loads of over 32 MiB a node with ones of under 1 MiB. After 54 pairs on a node of 384m, every load waited 15 s. Loads wait while the heap has too many slabs of small files, so that merges can catch up.
But a lone small file between two full ones is merged only by a tier. 0.6.0 stalled in the same way, and by the tester's model of its policy it would have recovered after some hundreds of pairs, where the tiers never do.
Such files no longer count toward the wait (`MergePolicy.stranded`, `BusyFilesTest`). They count toward the limit on files, as full ones do.
