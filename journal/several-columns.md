# Several columns, wrong columns and small files

**The problem.** An hour with three id columns took three chained loads, and each copied the table. One wrong `--column` put 89,288 user ids into a dictionary of
200 campaigns, for good. And 20,000 small Parquet files cost 18 times what they cost DuckDB.

## Checking before committing

| Option | Verdict |
|---|---|
| One catalog record that commits several dictionaries | Atomic, but it must hold several turns at once, and R1, the witness and restores are all by dictionary. Not built. |
| The client judges, from its own misses | It knows neither other parts' strings nor what rivals have committed. Not built. |
| A writer *withholds* the commit. The leader stages, rebases and judges, and tells the result | Chosen. It is also the dry run. The commit asks and judges again, which costs two small rounds, so no old acknowledgement is used. |

A rival can still change the verdict between the two, and that is status 3. Three ways to wait for ever had to be closed:

- A dead writer that withholds would keep its part, since its pieces are delivered. It now loses it like one that was still sending.
- Parts that commit their dictionaries in different orders would wait for each other. They go by name.
- Of two living runs of one id, each may hold one dictionary. After 5 s a run takes its rival's check for its own. A dry run has a random id.

A quarter of the simulator's writers prepare first. `OddReplicaDrill` takes a second round of rebasing for a wasted one, so its load doesn't.

## What "known" means

The leader knew only rows and new strings. By those, a wrong column whose ids each come five times is 80% known. So writers count the hits among the distinct strings of
each wave, and their tally now follows their last piece. Each commit stores how many loads were mostly known since the last flood. [At first any other load reset that](bugs/one-small-call-lets-a-flood-in.md). A dictionary
from an earlier release starts at 0, and is unguarded for three loads.

## Reading once

Parquet's columns lie apart. In text, each column has its own parser and checks, and all take turns at each row in one window. So the bytes are fetched and
decompressed once, and parsed once for each column. As with one column, the file is read again to be written. `decode` still reads text once for each column.

In Spark the first column's pass fills the cache, and the others are gathered from there. Only the first keeps its codes on the executors; the rest are looked up by string.

## Figures

Four cores ran three nodes, the resident worker and MinIO, on a machine with a load average of 80 to 270 on 32 cores. So the ratios mean more than the times. Runs were in
turns, after one that warmed up. DuckDB found values and codes one to one in each output of the first row, and in the last output of the other local rows and of the MinIO hour. The rest were only timed.

| 4 million rows, three id columns and ten others, 383 MB | Seconds | Core-seconds: writer; nodes |
|---|---|---|
| One pass | 2.8, 2.9, 2.8 | 3.1 to 3.4; 4.0 to 4.9 |
| Three chained loads | 5.8, 4.9, 5.2 | 4.9 to 7.4; 3.9 to 5.7 |
| DuckDB, in one plain plan that was not tuned, with one copy and no row order | 7.3, 9.6, 7.3 | 11.8 to 15.0 |

On a quieter machine, one turn gave 2.4, 3.6 and 4.0 s. Writing took 0.35 s of that pass, so what is left is the dictionaries' own work.

| 8.3 million UUIDs, 288 MB, into 3 million, codes only | Seconds | Core-seconds: writer; MinIO |
|---|---|---|
| Local | 2.4, 2.4, 2.0 | 2.0 to 2.1 |
| From and to MinIO | 2.9, 2.8, 2.4 | 2.3 to 2.5; 0.9 to 1.2 |

No change here was aimed at that. The 1.7 times of [the first trial](s3.md) was of a cold command.

| Files of 100 rows | Before, s | After, s | Writer's core-seconds |
|---|---|---|---|
| 20,000, the worker's first command | 22.9 | 12.7 | 45, then 30 |
| 20,000 | 14.3, 12.1, 11.9 | 7.0, 6.8, 5.9 | 18 to 21, then 9.5 to 14 |
| The same with `--no-sync`, one run | 6.9 | 4.9 | 14, then 9.1 |
| DuckDB, in memory, writing one file | | 3.5, 3.1, 2.7 | 6.9 to 7.5 |
| 5,000; 50,000, one run each | | 2.4; 12.5 | 2.4; 20 |
| 2,000 from and to MinIO, with no run to warm up | 22.5, 16.8, 12.7 | 16.8, 11.4, 8.6 | |

- **About 4 s:** one `syncfs` for a folder of 500 drafts or more, in place of a flush of each. It also waits for other programs' writes, and is trusted only on ext4, XFS and Btrfs from Linux 5.8.
- **About 2 s,** not taken apart: a file is opened three times and not eight, its footer is parsed once and not three times, buffers fit the rows, and one thread renames, where eight spun on the kernel's lock.
- **In S3,** up to 64 small objects are opened, written and published at once.

A wrong guess: that the files' own work was most of a cold command. The optimising compiler took 43% of its processor time, and without it one run took 9.1 s against 14.2.
The launcher leaves it out only under 32 MiB, and should also count the files.

## On 32 cores

`bin/bench columns`, `s3`, `small-files` and `workers` at f0185c78, on an EPYC of family 25, with every code checked. The host took much: the cores waited 1,220 s during the 280 s of `s3`, and 230 s in each other part.

| Seconds, in the order run | | Against | Ratio of medians; goal |
|---|---|---|---|
| One pass: 12.5 million rows, into two dictionaries of 45 million and one of 1,000 | 1.63, 1.69, 1.47 | Three loads: 3.81, 2.92, 2.96 | 0.55; 0.5 |
| | | DuckDB on its `UUID` type, in one untuned plan: 3.85, 3.30, 2.89, 2.79, 2.92, 3.19 | 0.53; 0.33 |
| The standard hour from and to MinIO | 13, 4.64, 5.71, 2.85 | Local: 3.10, 4.87, 2.51, 2.25 | 1.8; 1.3 |
| 50,000 files | 9.22, 8.08, 7.75 | 5,000: 3.24, 1.17, 1.10 | 6.9; 10 |
| One large file on 16 workers, after a first hour of 5.86 | 3.93, 3.32, 3.13, 3.04 | Even, after 9.92: 5.89, 2.81, 2.75, 2.80 | 1.15; 1.5 |

- **One pass saves only two copies of the table and two starts.** Its reading (0.40 s), joining (0.53) and one write (0.44) are work that three loads do too, so it takes 24 core-seconds against 30. The phases follow one another, and keep half of the cores busy.
  Joining one column while the next is read, or copying the table during the join, is what is left to try. Nothing was changed for this row.
- **The S3 hour was still warming up,** from a cold SDK in the first to 1.27 times in the fourth. The run was cut off there by its time limit, which lost its phases and the store's own time. On four cores, at a twentieth of the size, the seventh took 2.2 s against 1.4:
  0.3 s more in each of preparing, reading and writing, where curl moved those bytes in 0.3 s in all.
- **The large file's cost is its one writer:** 0.60 s against 0.23. Reading was level.
- Small objects in MinIO ran only on four busy cores: 3.7 s (worst 6.9) for 500, and 17.5 s (27.5) for 5,000.

## Writing before the commit

The disk idled while a table was read and joined, and the cores while it was written.

| Option | Verdict |
|---|---|
| Put all copied chunks first in the file, and the codes last | Row groups would not be in one piece, which readers may assume. Not built. |
| Start each file's ordinary writer early, and stop it where it first needs a code | Chosen. It copies the first row group, for as many files as there are cores. |
| Join one column while the next is read | Not built. Both keep the cores busy. |

If another run changes the folder before the commit, it may have discarded those drafts, so they are written afresh. Without 256 MB a core, nothing is begun.
The output's survey runs beside the read too, so a load now begins before its output can be refused.

On four cores, the write phase of 1.7 million rows went from 0.08 to 0.03 s. Comparing the first eight bytes with a chunk's bounds was aimed at another 4% of the worker, and not measured apart.
On 32 cores at 740adf3c, where the nodes had changed too, a time limit ended the run after five of eight hours:

| | Seconds | Core-seconds | Read; join; write |
|---|---|---|---|
| One pass | 1.41, 1.16 | 30, 19 | 0.31; 0.68, 0.39; 0.23, 0.30 |
| Three loads | 3.43, 2.42, 2.44 | 50, 26, 26 | |
| DuckDB | 2.86, 2.97, 3.11, 3.19, 3.19 | 63 to 69 | |

The output is about 1.3 GB, which takes that disk 0.8 s at `dd`'s 1.6 GB/s. DuckDB flushes nothing.

At 8b7e5985, on such a machine, a time limit left one cold run of each: 1.44 s, against 3.04 for three loads, and 2.82 and 2.71 for DuckDB. Nothing had been changed for this row, and the manual keeps the figures above.
The pass spent 0.29 s reading, 0.72 joining and 0.27 writing, one after another. A third of DuckDB's time is 0.92 s, and `dd` alone took 0.62 for the output.

## What is left

- Listing, the checks of the outputs' names, and renaming run on one thread, and are about half of a warm run of small files. [Later work](other-inputs.md#created-during-the-read-and-closed) took a third off the whole.
- Each file holds about 7 KB of heap until the end, beside its footer, which gives way. Some of that is each stream's own spellings.
- Each output folder costs about ten flushes, so many partitions of one file each gain nothing. Folders in S3 are listed one by one.
- `--on-workers` flushes each draft by itself.
