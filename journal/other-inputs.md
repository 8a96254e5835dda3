# Export, decode, text and small files

**Problem.** Each should be twice as fast as DuckDB, unless its codec or disk is the limit. They were at 0.8 to 1.8 times. [Performance](../docs/performance.md) has where they stand, and [the writer's entry](writer.md#other-inputs) the earlier work.

## Each change

Nanoseconds a row, from single profiles of warm runs on four busy cores of Zen 5. Like runs differ by a third, and a quiet core is about twice as fast.

| Change | What | Before | After |
|---|---|---|---|
| A request to decode has packed codes, and each shard once | Encoding and parsing it | 13 | 2 |
| Nodes copy neighbouring keys of mixed lengths in runs | Selecting integers | 37 | 10 |
| Marking a code first stores to its line, so that the atomic change doesn't wait for another core | Marking | 45 | 18 |
| A short loop fetches the ranks first | Ranking | 25 | 24: no gain |
| Codes alone are written a batch at a time; digits are found eight at a time | The worker, for CSV | 310 | 250 |
| The same | For JSON Lines | 355 | 280 |
| Lines of codes are deflated with no search | Deflating | 120 | 75 |

## Values in Zstandard

An export wrote 42 bytes a UUID, and waited for the disk.

| A page of UUIDs | Bytes each | ns, at best | In the busy worker |
|---|---|---|---|
| As it is | 40 | 0 | 0 |
| Snappy | 36.4 | 99 | |
| Zstandard, level -1 | 36.4 | 57 | |
| Level 1 | 19.7 | 90 | |
| With the least search that it allows | 20.6 | 50 | 99 |
| `HuffmanFrames` (**chosen**) | 21 | | 43 |

The library's binding can't turn its search off and keep its Huffman coding. It still takes small pages, those outside ASCII, and those that its search shrinks by a third more.

**It costs processor time.** Where the disk is no limit, as on four cores, a warm export of 16 million UUIDs went from 1.05 s to 1.24, at a busier time. Readers pay about 19 ns a UUID. On 32 cores the export went from 1.1 times DuckDB's speed to 1.6.

## Small files

A folder takes one new file at a time. So drafts are created during the read, and wait open on virtual threads, in up to a quarter of the descriptors. With 1,000 files, the write phase went from 0.21 s to 0.13.

20,000 files of 100 rows took 8.9, 4.5 and 4.3 s on four cores, and DuckDB 2.4, which writes one file a core. A C program that only creates, syncs and renames as many took 1.3 to 1.4 s. So twice DuckDB's speed was below the file system's floor there.
Only 5,000 could wait there, with a limit of 20,000 descriptors. A third of the worker's time was still the compiler's in its fifth run.

`syncfs` also waits for other programs' writes. On a shared disk, writing 500 files took 0.15 s in one run, and 1.1 and 1.7 in two others, presumably for that reason.

### Created during the read, and closed

Now each draft is created empty during the read, closed, and opened again to be filled. So none holds a descriptor or a thread, and `syncfs` starts after every 250 that are filled. The last one follows the manifest.
Only a folder that no other user can write to is used so, as another could swap an empty draft for a file of their own. The same commit looks each folder's real path up once, and spares ordinary names the patterns for leftovers.

| 20,000 files, on three busy cores of an Intel Xeon | Six loads in turns, s | The last three: prepare; write |
|---|---|---|
| Before | 10.7, 4.13, 3.94, 3.42, 2.78, 2.92 | 0.60 to 0.63; 1.27 to 1.73 |
| After | 6.50, 3.96, 2.44, 2.26, 2.05, 1.97 | 0.44 to 0.64; 0.77 to 0.86 |

All loads were of the same rows, and every code was checked. The parts of the commit were not timed apart.

| Tried by hand, with 3,000 files | What was left |
|---|---|
| A dry run; a refusal by `--max-new`; no blocks left; no inodes left | No draft and no file |
| SIGKILL or SIGTERM, while creating, waiting, filling or renaming | Drafts after SIGKILL, and after SIGTERM only one that its entry names. A retry removed them, and gave the right values |
| A power loss, as a copy of a mounted ext4 image: before the commit, while renaming, after the exit | No empty file under its own name. With `--no-sync`, all 3,000 drafts were empty, so the trial can tell |
| A limit of 100 descriptors, with 40 folders of 500 files | It passed. Such a folder holds three, so only one for each 32 is used so; the others flush each draft |

With early flushes, `FlushingTest` would have passed without the last one. It now wants one after the manifest, and fails if that is taken out.

**The floor.** There, a C program took 0.16 to 0.27 s to create 20,000 files, 0.14 to 0.20 to flush them and 0.21 to 0.33 to rename them. More cores shorten none of these. Opening with `O_TRUNC`, so that ext4 starts each write at its close, only moved the flush's time into the filling.
Our own serial work, by a profile, is about 0.45 s more: listing and checking names 0.16, planning 0.13, and the manifest and entry 0.17.

## Later changes

On those three cores. Each is of six commands in turns with the commit before, with every answer checked, or of the best of 25 passes in one thread.

| Change | What | Before | After |
|---|---|---|---|
| Lines of codes get one fixed Huffman code (`DigitMember`), in place of zlib's. They are 2% larger. Since removed: the gain was within the runs' spread, for 140 lines of a private deflate | The worker's user core-s for 4.2 million rows of `.csv.gz`: median (worst) | 2.4 (3.3) | 2.1 (3.0) |
| A value of up to 16 bytes is copied as two words | ns to make a page of integers; of UUIDs; of mixed ids | 18.5; 40; 28 | 14.4; 39; 29 |
| Huffman coding takes eight bytes a step | The same | 14.4; 39; 29 | 12.0; 30; 26 |
| Those two | The worker's user core-s to export 16 million integers | 1.38 (1.89) | 1.24 (1.81) |
| | To decode 4.2 million | 0.74 (1.59) | 0.66 (1.42) |
| An export asks for 65,536 codes at once, not 32,768 | Its seconds, when warm | 0.73 to 0.76 | 0.69 to 0.72: not kept, as it doubles a batch's memory for 5% |

An inflater of our own was not tried: it would have to beat libdeflate by half again.

## A decode's values in cells

Finding and copying values took 72 of a warm worker's 234 ns a row, for integers. A value of mixed length missed the cache twice: for its offset, and then for its bytes.
Now each has a cell of one width that starts with its length, wherever that takes no more memory than the offsets did (`HeldValues`).

The worker's user core-seconds, on four busy cores of Zen 5. Each is the median (worst) of five warm decodes in turns with 76680ac4, whose outputs were the same byte for byte.

| Build | 8.3 million integers: before | After | 10.4 million UUIDs: before | After |
|---|---|---|---|---|
| Cells for all (10de080b) | 1.54 (1.76) | 1.39 (1.53) | 1.79 (2.31) | 2.13 (2.27): the copy only costs |
| d77f3bfd (**kept**) | 1.50 (1.61) | 1.21 (1.29) | 1.70 (1.92) | 1.75 (2.05) |

The second leaves values of one length in place, and mends two prefetches. A value is copied in whole words, whose last could lie in a line that was not fetched. And with compact headers an array's first `int` is at byte 12,
so one in eight of the set's pairs lay in two lines. By single profiles, ranking went from 20 ns to 16; the others were not timed apart. The integers' command went from 0.67 s to 0.57.

Two fresh workers then took 1.74 (1.88) and 1.49 (1.59) for their second to eighth decodes. At d850b363, `bin/bench inputs --workload integer --scale 0.1 --work decode --runs 7 --rest 0 --node-memory 1500m --build-with-codes`
on those cores, with every answer checked, took 1.12 s (2.1) against DuckDB's 1.59. That is **1.4 times its speed, and still short of 2**. The old build did not run beside it, and the nodes read their strings from disk.
Marking, ranking and fetching still take 60 ns a row, for one miss each.

## What stops the rest

`bin/bench inputs --scale 0.1 --rest 0` at 8b7e5985, on 32 threads of Zen 3 with nothing else running. The host still kept the cores waiting for 150 s in 254. [Performance](../docs/performance.md) has the medians.
Each run took about 8 s with its checks, so time limits cut off the last two of `decode` and all of `export` of UUIDs, the last two of `export` of integers, and the third of 20,000 files. The manual's rows with ‡ are therefore still of 8fe1d35f.

| Work | Seconds, in the order run | DuckDB's | Cause |
|---|---|---|---|
| 20,000 files | 3.23, 2.13 | 1.71, 1.65 | The file system's serial work, 0.5 to 0.8 s on the Xeon, is alone most of the goal of 0.84. These were a worker's first two such loads, and took 37 and 15 core-seconds. The second spent 0.43 s preparing and 1.1 writing |
| 2,000 files | 1.27, 0.65, 0.58 | 1.69, 1.17, 1.13 | The compiler. The third was 1.95 times as fast |
| An hour of integers | 0.82, 0.50, 0.37 | 0.92, 0.96, 0.84 | The compiler: 17, 5.7 and 5.4 core-seconds. The third was 2.3 times as fast |
| Their `decode` | 1.02, 0.45, 0.37 | 0.46, 0.44, 0.47 | The compiler first: 17, 8.0 and 4.3 core-seconds. But on three cores the fourth to seventh were still only 1.6 times as fast. Of a warm worker's 200 ns a row, 90 are misses of the cache in marking, ranking and finding values. The nodes add 75 |
| `decode` of UUIDs | 0.87 | 0.94 | The same |
| `export` of integers | 0.68 | 0.51 | No one thing: on three cores it is level with DuckDB even when warm. The worker takes 65 ns a row, none of whose steps is over 14, and the nodes 45, to select keys and send them. DuckDB reads its own columns and flushes nothing; `dd` took 0.15 s for our bytes |
| `.csv.gz`, by core-seconds | 12.8, 10.2, 10.2 | 18.3, 16.9, 17.1 | The codec: zlib's inflating was 48% of the worker |

1,000 distinct ids met the goal with no change of its own. It took 0.20 s on both machines, and DuckDB 0.51 on this one and 0.34 on the other.
The plain hour, likewise, was 1.6 times as fast at 740adf3c on such a machine, and 2.6 now, so these ratios are not exact.

## A second size

`bin/bench inputs --scale 0.025 --files 8 --rest 0` on four busy cores, at 8c372bf2, with every answer checked. Medians of three (worst), against DuckDB's `UUID` plan. The integers are of five, and before keys were copied in runs, which took a warm export from 0.77 s to 0.55-0.65.

| Work | Seconds | DuckDB's | Times as fast |
|---|---|---|---|
| The plain hour | 0.60 (0.82) | 0.91 | 1.5 |
| 500 small files | 1.95 (2.9) | 1.02 | 0.5 |
| One file | 0.56 (0.59) | 1.15 | 2.1 |
| Eleven columns: Zstandard; dictionary pages | 0.65 (0.73); 0.50 (0.54) | 1.01; 0.98 | 1.6; 2.0 |
| 1,000 distinct ids | 0.27 (0.36) | 0.33 | 1.2 |
| CSV; `.csv.gz`; JSON Lines | 0.63 (1.35); 0.73 (0.77); 0.71 (0.82) | 1.21; 1.01; 1.02 | 1.9; 1.4; 1.4 |
| `decode`; `export` | 0.46 (1.0); 1.55 (2.07) | 0.63; 1.98 | 1.4; 1.3 |
| Integers: an hour; `decode`; `export` | 0.60 (1.03); 0.39 (0.94); 0.79 (0.95) | 0.78; 0.36; 0.59 | 1.3; 0.9; 0.7 |

At bce9354a, on three busy cores, seven runs each of integers gave `decode` 0.31 s (0.93) against 0.48, and `export` 0.53 (0.94) against 0.55.

## Next

1. Warm a worker's decode and text paths at its start, as its S3 client is.
2. Let an export take the nodes' stored blocks whole, and unpack them straight into pages.
3. Keep a decode's table packed, which would spare up to half of its memory.
4. Small files: check names while the footers are read, and fill drafts while the rest are still being created.
5. Parts that share an output lose up to 0.35 s in taking turns at its log.
