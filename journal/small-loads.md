# What a small load costs

## The problem

A lone load of 1,000 rows took 31 ms and 108 core-ms, against a goal of 15 ms, and one of a single row 15 ms, against 8. A stream's nodes took 1.3 cores, against 0.8. The guess was that the syncs and round trips in a row were to blame.

## Where the time goes

These are median loads, traced with Java's method tracing on three nodes of 256 shards, which shared four cores of a busy machine. Times are in milliseconds.

| Step | 1,000 rows | One row | Syncs in a row |
|---|---|---|---|
| The opening, in the catalog's log | 2.2 | 1.8 | 1 |
| The writer cuts its pieces | 2.4 | 1.9 | |
| Search, build and copy | 11.1 | 2.5 | |
| The staged file's sync, name and directory | 4.2 | 1.8 | 2 |
| The rebase | 2.4 | 1.1 | |
| The commit, in the log | 3.9 | 1.7 | 1 |
| The witness, a folder, while the nodes note the version | 5.0 | 2.4 | 3 |
| The log's note of that | 1.8 | 1.9 | 1 |
| The codes, and the next call | 2.7 | 1.8 | |
| **In all** | **35.7** | **16.9** | **8** |

**The guess was wrong.** A sync took 0.3 to 0.8 ms, so the eight are about 3.5 ms. With 14 round trips of 0.1 ms, this protocol's floor here is about 5 ms. No step waits for a timer.
The rest is processor time, on the way from one thread to the next, and in code that runs once a load and so is never optimised. A load of 1,000 rows also searches nearly every shard and writes a slab for most, at 30 to 35 µs for each of those steps.

The profile of the nodes is flat. For 1,000 rows, the catalog's log has 15%, searches 11%, building and syncing the staged file 10%, the network 12%, merges 9%, the compiler 7%, the collector 6%, and noting the version 6%.

## What was changed

The shares are of the nodes' samples, before and after, in single runs on those four cores.

| Change | Gain |
|---|---|
| Each change of the log woke every task of the voter. One task now tests the conditions of those that wait for something rare (`Sleepers`). | Their waking was 9% of a load of one row, and about 2.5% of a stream. It is now 1% of a stream. |
| Each rebase counted the strings of all links of every shard. A chain now carries its count. | It was 2% of a load of 1,000 rows, and is now too small to show. |
| A stream's calls were all looked up before their load, though with 30% of new rows none is ever known. They now skip that (`SkippedLookups`), unless loads stall or theirs is refused. | From 11.5% of a stream to about 2.5%, in its first form. |
| After a slow load, the joiner lingered for a quarter of its time. Now it is 20 ms at most. | By arithmetic, 100 ms a load with a slow witness. The runs below don't show it. |

**The first form of the skipping was wrong.** It skipped for 2 s after a load whose calls had all been new. Known values then made empty versions, and a seed found a load with no rows.
Now calls skip only into a load that 16 looked-up calls already need, and are looked up after all if the loads stall.

Old and new were run side by side on an EPYC, three times, on eight cores each and beside two other benchmarks. That machine was slower than the one of the first figures.

| | Before (36f693cd) | After (8366924e) |
|---|---|---|
| 1,000 rows: p50, ms | 48.1, 44.4, 45.5 | 49.0, 45.3, 44.2 |
| The nodes' core-ms | 152, 136, 137 | 149, 136, 132 |
| One row: p50, ms | 25.9, 18.7, 19.9 | 24.9, 17.8, 19.6 |
| The nodes' core-ms | 68, 47, 50 | 56, 42, 46 |
| Bursts of 12: p99, ms | 365, 719, 299 | 341, 2,216, 298 |

So a lone load is no quicker, and one of a single row takes a tenth less processor time. The slow bursts of the second run struck both builds, which shared a disk, and were not traced.
A stream's nodes took 1.0 to 1.2 cores in its first two minutes. In its sixth and seventh, on the busy cores and under a profiler, they took 0.97, and the compiler's share had fallen from 20% to 4%.

## What stands in the way

None of these was built. The gains are read from the trace.

| Change | It would save |
|---|---|
| Send the rebase with the request to stage | 1 ms |
| Open the next attempt before its load comes | 2 ms |
| Tell the writer before the log has noted the witness | 2 ms, but followers show readers a version only after that note |
| One slab for all shards of a small load | Up to 10 ms of 1,000 rows. Repair, moves and merges all go by a shard's own slabs, so it is another stored format |

The first three would bring one row to about 12 ms here. No goal is within reach without the fourth.

## A gateway's lookups of one key

Each pinned call asked the catalog whether the dictionary still had its name, and waited for the question before it. The gateway now keeps a version for a second, and the node that looks the value up checks the name by its lease.
On the four cores that took its share of the Java client's rate from 17% to 28%. Small encodes then also stopped holding one of the eight turns while they wait.
With both, on the EPYC, it went from 14%, 15% and 15% to 53%, 41% and 42%. Decodes, and calls with no version, still ask the catalog once.
