# Streams

## The problem

The hour's rows as a stream are 23,000 a second, and a Flink job has a hundred subtasks, each with a client of its own. Calls were [joined](joined-loads.md) only within one client, so the cluster got a hundred small loads at once, at 81 core-ms each.
The median call took 7 s, and 27% of the rows got through.

## The design

Clients send whole calls to one node, which runs the client library's own joining code as an ordinary writer. The commit protocol is unchanged, so its promises and its model stand.

| Option | Verdict |
|---|---|
| Commit all staged loads in one turn | Lost. Spread over ten dictionaries, with ten turns, 100 clients still reached only 44% of the rate, since each call is still a load. It also makes 100 versions a second. |
| Send the joiner only the misses | The checks for invalid rows and wrong columns need a call's known rows too. |
| Overlap the joiner's loads behind the witness | In a trial it gained nothing up to 67 ms a request. Not built. |
| **One joiner, one load at a time, paced** | Chosen. In the trial, four loads a second took 0.8 cores, and loads back to back 2.5. |

### The joiner hands back what it can't decide

The joiner asks the cluster as a node. The first plan was to check each caller's rights there, and to pass on each kind of failure. One rule replaced that: the joiner acts as a writer that may not decode, and whatever such a writer is denied goes back
to the client, which loads it itself. So do a name that has moved, a history that may be lost, and a call that the screening finds suspect. The client's own load then gets the exact refusal, under its own credential.

Handing back calls that are only **slow** was rejected. After any stall a hundred clients would each begin a load, which would slow the joiner's loads and so keep the stall going.

### The pace tunes itself

A fixed pace of 250 ms would have given a caller in a loop four calls a second, where it had thirty. After a load the joiner waits for as many calls as it has just answered, but only until the pace is up.
Callers in a loop are all back at once. A steady stream adds to each batch the calls that came during the load, so its batches grow until the pace holds them.

### Known values

The trial sent all calls straight into a load while a stream was adding strings, since "latest" waits for the witness. That would have made known values wait for loads, even with the witness down.
So lookups read the last load's own version, and only calls that are known there go on to ask for the latest.

### Traps

- A waiting request counted in the port's budget for requests, which the joiner's own offers need. Enough waiting calls would have blocked their own load. They now move to a budget of their own.
- Rows go only to a node that has just answered. Otherwise every call during an outage would end as `OUTCOME_UNKNOWN`, since a client can't tell a refused connection from a lost answer.
- The joiner's load runs under its caller's timeout, rounded down to a power of two. With one fixed timeout, an impatient caller would never hear why loads wait.
- A copy of a request that the network itself made can commit after its original was refused. TCP makes none, so nothing guards against it, and the simulator excuses such callers.

### A call for each row

Flink makes 23,000 calls a second of one row, where the benchmark's default is 460 of 50. The first run like that fell behind from a cold start on four cores, and calls timed out although the joiner kept committing. There were four causes.

| Cause | Change |
|---|---|
| A full joiner said "busy", and each client sent all 32 of its requests again every 75 ms, each of up to 1 MiB. | The calls go back to their places in the client's queue. The client keeps only as much in flight as was let in, and an eighth more after each answer. |
| A request had to fit whole, so small ones could starve a large one. | Any free room lets a request in. |
| A call's fixed 512 bytes were counted four times, like its rows. | They count once, so three times as many calls of one row can wait. |
| Screening took 17 µs a call, on the load's own thread. | A call is tallied only if no like one has been judged. |

The same run then caught up and answered every call. The changes were not timed singly.

### The wait at a load's beginning

A load begins on the head, and used to wait until the witness had that. A lone stream never met this wait, since its last load had ended. Beside other loads it cost up to two of the witness's requests. [It is gone](zones.md#a-slow-witness).

The trial began on the newest witnessed version instead. That was not built, because of an erasure's check. `LoadBases` takes each attempt to know all strings of the head that it opened at.
A slow load with an earlier base could stage an erased string after the check had passed. The pulse would have to carry the witnessed size too.

## Years of versions

Four versions a second are 126 million a year. Two things grew with them on the heap.

| What grew | A year | Now |
|---|---|---|
| The first span of each group of 64, for each slab, in two copies: a byte for each segment | 32 GB at 256 shards on three nodes | The groups are the leaves of a tree in the slab's pages. Its root has at most 128 children, so a slab keeps at most 8 KB. |
| A hash of each load id, in the catalog and in every snapshot. Each `Begin` also searched every sealed file's list. | 500 MB, and 157,000 searches a load | An id that the library chooses names a version just before its own, and is looked for in the next 1,024. Only other ids are listed. |

Leaving a stream's ids out of the index altogether was the first idea, since nobody reruns them. But a joiner that is paused past a seal asks for its own load by its id, and would have been told for certain that it had not committed.

Still growing: about 100 bytes for each sealed file, which has some 800 of a stream's versions; 4 bytes for each id that a user chose; and the records on disk, which are not thinned.

With ten million forged versions, a restarted node's heap was 32.1 MB, against 29.5 with 22. A decode of scattered codes took 11 times as long, since each code's version is a read at a voter. That was left.
`permacode versions` held every version in memory, and now takes `--last`.

### Repairs and restores

A restore of a million forged versions, of three strings each, took 592 s and 1,805 core-seconds on three nodes that shared four cores. A repair's pass took 1,024 versions, however few strings they had,
and paid for a request to each shard, a file and its merges. The leader also opened a sealed file twice for each version that a node asked about.

A pass now takes up to 65,536 versions, while they fit the heap's share and one file. Sealed records that follow each other are read 64 at a time.
Together these brought the same restore to 381 core-seconds, and 181 s on a busier host. A third of what is left is the voters' own applying and sealing of the records.

### Why the records are not thinned

A stream's version at 256 shards has about 2,830 bytes: 2,048 of shards' digests, 384 of shards' numbers, 256 of counts, and 140 of its own. That is 0.36 TB a year, or under a tenth of one copy of that year's strings.
The digests are random, so no coding reaches 0.1 TB. With each shard's digest only once in 16 versions, and a bitmap of shards, a version would have about 560 bytes, or 0.07 TB.

Each of these uses a shard's digest at any version, and would have to do without:

| Use | Without the digest |
|---|---|
| A start confirms each merged slab by the digest at its last version. | Only a later slab could vouch for it, and a node that is behind has none. |
| A staged slab gets its codes once its drops come to the digest. A small one between two full files is never merged, so every start does that again. | A wrong rebase would be served until the chain reached the next digest. Sixteen versions would have to be adopted as one. |
| A repair's slab ends wherever its window, its size or a sound slab stops it. | It would have to run on to a digest, over slabs that the node has. |
| A backup cuts its work at any segment, and a restore may end at any version. | Both would have to work digests out from the strings. |

The first two would weaken the proof of a miss (R4) on the path that every start takes. So it was left, and the target is missed. A dictionary that is only streamed into can have fewer shards: the records shrink in proportion.

A second look found one more trap, and a way round it. Suppose that each replica of a shard missed another version of one stretch, and has the rest only as staged slabs. None could then prove, and so number, any slab of that stretch, and none could supply the others.
So a stretch may be thinned only once every holder has told the leader that it has merged it. A repair would then end at a digest, or where a sound slab starts. A backup would work the digests out from the strings, and prove them by each version's own digest, so that restores need no change.
That needs a new command, a new kind of record, and changes to repair and backups. It was not built.

## Upkeep after each commit

At 4,096 shards a quarter of the nodes' samples walked every slab after each commit: to sweep (11%), to choose a merge (7%), and to see whether each chain was sound and checked (8%).

- A fixed limit of once a second would have slowed the clean-up of small dictionaries for no gain. `Thrift` lets each of the first two rest a hundred times as long as it took, up to a second. They fell to 3.2% and 3.5%.
- A chain that grows by a link now keeps what was known of its other links.

## What is missed

The figures are in [the manual](../docs/streams.md#speed).

| Goal | Measured | What is known of the cause |
|---|---|---|
| A p99 of 0.9 s with a witness of 200 ms | 1.2 to 1.4 s | The only MinIO at hand takes two requests a commit, so a load takes about 550 ms, and a call may wait for two loads. With 200 ms for both requests, one run gave 0.65 s and a crowded one 1.13. |
| 0.8 cores | 1.0 to 1.2 | [The profile is flat](small-loads.md). |
| A lone load in 15 ms, or 8 for one row | 31 ms; 15 | [Processor time for each shard and each step](small-loads.md), and not the syncs. |
| A voter's records of 0.1 TB a year | 0.36 | They are [not thinned](#why-the-records-are-not-thinned). |

Calls of one row have twice the usual p99. That was not traced, and the Flink function still makes a call for each row.
