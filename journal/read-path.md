# The read path

All figures are from one 32-core machine that ran other work at the same time, usually at a load of 60 to 130.
So core-seconds are the evidence here, and wall times are upper bounds. Profiles are from async-profiler.

## The anti-join

A node gets hash-sorted pieces and looks each string up in one large slab and a few hourly ones. At first it did that
one string at a time: filter line, a scan of about 40 index entries, then the string.

**The wrong guess was cache misses.** The first rewrite prefetched every page of a batch before it read any. On pieces of
40,000 strings against slabs of about a million, it took 188 to 218 ns a string, and the old code 159. Such a piece
reads nearly every page, in order, and the processor already prefetches that. The 1.5 core-seconds that the profile had
shown in the page copy simply moved to the prefetch loop: it was memory bandwidth.

The profile of real nodes showed something else. In a node's first hour, half of the anti-join was the scan of index
entries, running as profiled code: 32 threads were counting every call in the same few counters. So the second
rewrite cut the work instead:

- A batch of 256 takes each step together, in short loops over one index block.
- The filter has no branch, and entries are bisected without branches.
- The index block is guessed from the fingerprint, and the last block of strings is remembered.
- Pages are prefetched only when lookups are more than 128 strings apart.

Core-seconds in `ChainReader` on all three nodes, for hours of scale 0.15 against 45 million strings (one run each):

| | Hour 1, new JVMs | Hour 2 | Hour 3 | Hour 4 |
|---|---|---|---|---|
| One at a time | 3.36 | 0.73 | 0.85 | 0.95 |
| Batches, always prefetching | 2.50 | 0.87 | 0.96 | 1.07 |
| Batches, prefetching when scattered | 1.41 | 0.55 | 0.63 | 0.70 |

Comparing packed keys, without unpacking the stored string, was not built. Unpacking and comparing are about 0.08 of
the last 0.70, and the unpacking would have to stay for blocks with other shapes.

## Pinned reads

Here the guess was right. With 600 clients, 52 of the nodes' 135 core-seconds went to copying pages, and only 6 to their
checksums. A call has about three keys for each shard, so batching within a shard overlaps nothing. A batch therefore
spans shards, for encoding and for decoding. Java has no prefetch instruction: a tight loop reads one byte of each cache
line, and the processor overlaps those reads. Every page is still copied and checked before it is used.

Copying and prefetching together then took 19 core-seconds, for the same number of keys. Another 5 had gone to a
`TreeMap` of shards, asked once for each code.

Without the profiler the gain is smaller. `bin/bench reads --seconds 5` on 30 million strings:

| | Encode, million keys/s | Nodes, µs a key | Decode, million keys/s | Nodes, µs a key | p99 during loads |
|---|---|---|---|---|---|
| Before, one run | 12.8 | 1.22 | 19.8 | 0.67 | 17.6 ms |
| After, machine nearly idle | 18.1 | 1.09 | 27.3 | 0.55 | 24.6 ms |
| After | 16.4 | 1.11 | 21.1 | 0.55 | 17.0 ms |
| After | 12.6 | 1.01 | 26.2 | 0.50 | 26.5 ms |

The code before also lacks other changes of the same half hour. The p99 includes the nodes' first load, with a cold JIT.
Encoding misses its goal of 20 million. A distinct key reads about three pages of 512 bytes, against one for decoding,
and a checksum for each page rules out reading less.

### Only a miss needs the index's checksums

A string that is read from a checked page, and equals the one asked for, proves its code whatever led there. So scattered lookups first
*glance*: they read the filter's line and its entries without their pages, about 14 cache lines for a hit in place of 30, and one checksum
in place of three. Strings that this doesn't find are looked for again with every check. The client now packs a batch once, and not a
copy for each node.

`bin/bench reads --seconds 4 --hours 1` on the EPYC, 325 million strings, f976446 and 514ec82 in turns:

| | Encode, million keys/s | Nodes, µs a key | Decode, million keys/s | p99 during a load, ms |
|---|---|---|---|---|
| Before | 9.12, 8.90, 9.35 | 2.39, 2.42, 2.35 | 16.6, 16.6, 19.2 | 62, 73, 58 |
| After | 10.6, 10.5, 11.3 | 2.07, 2.05, 1.97 | 15.5, 17.8, 18.0 | 68, 69, 60 |

That is 16% more, where we had hoped for twice that. The time in the prefetch loop did not fall with the lines that it reads. The likely
reason is that a hit still touches three pages of memory, and each misses the TLB under two levels of page tables. Huge pages for the
files, or a cache of popular strings, would touch fewer. Neither was measured here.

One later run, at 35d6557, gave only 4.25 million for encoding, and 17.8 for decoding. The likely cause was
[a few pages missing from the cache](beyond-memory.md#5-a-cache-that-is-nearly-full).

On a newer EPYC (family 26), with the files in huge pages, a key takes the nodes 0.85 µs, and encoding reaches 22 to 24 million. There
a third of the nodes' time is still the prefetch loop. A cache of popular strings is the next design to try for older processors.

### The tail during a load

The nodes' collector stops them for 25 to 90 ms a dozen times in such a run, which looked like the whole story. It isn't. One run each, with
`--seconds 2 --hours 2`:

| Nodes | Longest pause, ms | p99, ms | Nodes' core-seconds in the hours |
|---|---|---|---|
| G1, as in the table above (**kept**) | 47 to 57 | 60 to 69 | 44 to 46 |
| G1 with `MaxGCPauseMillis=10` | 50 | 96 | 54, 44 |
| ZGC | 32 | 115 | 79, 48 |

Even ZGC's pauses, which do almost no work, took 12 to 32 ms. The writer, three nodes and the readers want several times the machine's 32
cores, and a call waits for a core at each of its hand-overs between threads.

On the newer EPYC the pauses are the story. A load makes a node allocate 3.4 GB, so it collects about once in each, with 100 to 360 MB
live. That takes 13 to 30 ms, but 80 to 180 ms the first times, when the space that it copies into has never been touched. One run each,
of two or three hours:

| Option | Pauses in the loads, ms | p99, ms | |
|---|---|---|---|
| As it was | 13 to 180 | 125, 170 | |
| A young space of 256 MB, and six collector threads | up to 148, eight a load | 219 | Each promotion touches new memory |
| The writer at `nice 10` | 10 to 156 | 112 | The median fell from 2.05 to 1.59 ms |
| `-XX:+AlwaysPreTouch`, and the writer at `nice 10` or with a 30 ms slice | 4 to 28 | 25, 27 | Not kept: every node would take 4% of the machine at its start, and touch each growth of its heap inside a pause |

Two more runs with `AlwaysPreTouch` had 188 and 209 ms, with short pauses. Their files were partly out of the cache, on a busy disk.

### Going round a pause

Any replica can answer, so a read need not wait for a collection. Hedging had lost on 250 machines ([scale-out.md](scale-out.md)),
because some node is always late there, and asking twice added to the queues. `Pauses` is narrower. It acts only if all other nodes of the
call have answered, and the last has then answered *no* call of this client for 4 ms, or for as long as the others took. A node with a
queue keeps answering, so it is left alone. Large reads, and small ones in clusters of 48 nodes or more, never do it.

`bin/bench reads --seconds 4 --hours 3`, in turns, p99 in ms:

| | Without | With |
|---|---|---|
| EPYC, family 25 (0df5fdf and 033f92e) | 46, 54, 46 | 45, 37, 39 |
| EPYC, family 26 (one build, with the check turned off) | 135, 139, 106 | 137, 30, 36 |

It misses the goal of 20 ms. The three nodes allocate alike, so their pauses sometimes overlap, and on the older machine the cores are
simply all taken. Flat out it costs about 5%: 22.5 and 22.1 million encodes a second against 23.5 and 23.9. The first turn of each
gave 9.4 and 14.0, with the nodes half idle; we did not trace that.

## Pinned reads on the node's own cache

The goals are 60 million keys a second, and a p99 of 15 ms during loads. **Both are missed.** These are `bin/bench reads` at full size, on 32 quiet cores of an EPYC of family 25.
Only the second and third rows share a machine, and longer runs are warmer.

| | `--seconds` | Encode, million keys/s | Decode | Nodes, µs to encode; decode |
|---|---|---|---|---|
| The new index and cache (fa284aab) | 6 | 8.2, 6.6, 6.3 | 12.7, 10.7, 11.0 | 3 to 4; about 2 |
| Prefetching in steps, and one waking for a call (64273536) | 6 | 9.9 | 16.3 | 2.4; 1.4 |
| And popular strings, just after a restart | 8 | 12.2 | 20.3 | 1.9; 1.0 |
| All changes up to 910aed06 | 10 | **18.9** | **23.9** | 1.2; 0.85 |
| The same, in the first seconds after a restart | 2 | 6.0 to 7.7 | 10.5 to 14.3 | |

**The new index had lost the prefetching.** Finding a cached page also takes four or five cache misses of its own. `PageTable.prefetch` now takes each step for all pages of a call.
On 4 crowded cores that took the nodes from 2.6 µs a key to 1.0, though in a longer run.

**Popular strings** (`PopularTable`) take one cache line each, with no lock. A pair enters when two searches have found it alike, which is both its paired check and a filter against rare keys.
We hoped for 1.75 times, and got 1.25. With fewer keys left for each shard, each of those bears more of the misses on the way through that shard's chain, runs and slabs.

**The floor.** The goal allows 0.53 core-µs a key. A loop that only prefetches, copies and checks random pages of 512 bytes, in 6 GB, did 95 million a second on that machine: 0.34 µs each.
A key that is not popular needs two to encode, and one to decode. The nodes left the benchmark's own process 0.48 µs a key, and on 4 cores it spent about a third of its time making and checking keys.
So the goal needs both sides to be several times cheaper. Joining waiting calls in the client is the next design: it would share messages, wakings and each shard's misses.

### Priorities

These were removed again, since they [starved catching up](catching-up.md#starved-by-the-low-priority-of-bulk-work). A node ran loads, repairs and its compilers at niceness 10 (`Scheduler.forBulk`, `cli/support/Priorities`). Its other threads ask for slices of 0.5 ms. A thread can't raise its priority again, and
passes it on, so there are two pools, and a lowered thread never starts one for the other. Each figure is the p99 of three hours, in ms.

| | First machine, set from outside | Second machine |
|---|---|---|
| No priorities | 65, 78 | 66, 107 |
| The node's (9a3e1a97) | | 29; after restarts, 39, 46 |
| The local worker's session at niceness 19 | 32 | |
| That, and short slices | 29 | |
| That worker, and `AlwaysPreTouch` | 44 | |
| That worker, and the node's priorities | 16, with `AlwaysPreTouch` | 31 |

The node's priorities may cost the hour up to 4%. In turns, on a growing dictionary, third hours took 2.13 s without, 2.30 with, 2.27 without and 2.43 with. On 4 cores three turns showed no difference.

Lowering the local worker (1828c2a8) lost. On 4 cores it cost hours about a tenth, and the first a second, probably because the nodes' merges and compilers then come before it. The systemd unit still runs workers at idle weight.

What is left: the worker competes for every core, and on the first machine the three nodes paused for 10 to 50 ms about twenty to forty times in a run. Long slices for loads (20 ms) made the p99 three times worse on 4 cores.
`SCHED_IDLE` for them made the hours three times as long there, and a pause then waited up to 100 ms for such a thread to stop.

### Priorities again, for loads alone

`server/priority/ReadsFirst` differs from the design above in four ways.

- Only the threads that search and stage for loads, and serve large reads, are lowered. Repairs, merges, copies, the catalog and the compilers are not.
- They are lowered only for 10 s after a small read. An hour with no readers runs on the same threads as before.
- Nothing is changed unless the node has a share of the cores to itself: its own control group, or its own session under autogroup. Otherwise it would give way to every other program, as it did in that trial.
- Only the threads of small reads, and the network threads that hand them over, ask for short slices.

Five settings took turns on one cluster, a standard hour each, beside 2,000 calls a second from 600 threads. That was a trial build (the patch in 456692db), on 32 quiet cores of an EPYC of family 25, under Linux 6.18.
An *idle* worker has niceness 19 for its session. Its systemd unit gives it even less.

| Loads at niceness 10 | Short slices | Idle worker | p99, ms | p50, ms | Hours, s | Longest pause of a node, ms |
|---|---|---|---|---|---|---|
| | | | 59, 65, 63 | 6.2, 2.1, 7.3 | 2.14, 3.88, 2.42 | 88, 59, 46 |
| yes | | | 34, 55, 36 | 4.8, 1.7, 5.4 | 2.30, 4.95, 2.28 | 132, 53, 99 |
| | | yes | 28, 18, 21 | 2.9, 3.0, 3.1 | 2.13, 2.16, 2.32 | 52, 48, 52 |
| yes | | yes | 21, 33, 28 | 2.9, 2.9, 3.3 | 2.15, 2.15, 2.63 | 57, 100, 59 |
| yes | yes | yes | **15, 13, 23** | 2.5, 2.3, 2.7 | 2.28, 2.27, 2.33 | 47, 133, 93 |

The first hour of all, with no priorities and cold code, had 143 ms. The two long hours were neighbours, and were not traced.
Beside an idle worker, niceness alone gains nothing. Short slices alone gained little on 3 cores: 111, 74 and 41 ms against 116, 75 and 69, or 26, 25 and 21 against 22, 36 and 26 with an idle worker. It takes both.

The kept code was timed only on 3 cores of a busy Xeon, in turns with its parent: `reads --scale 0.07 --node-memory 3g --clients 60 --connections 2 --rate 250 --seconds 4 --idle-worker`.

| | Without | With |
|---|---|---|
| p99 of hours 1 to 3, ms | 130, 101, 96 | 36, 50, 45 |
| Those hours together, s | 5.05, 5.66, 5.63 | 6.12, 7.03, 6.04 |
| p99 of hours 4 to 6, with an idle worker | 26, 29, 32 | 20, 20, 15 |
| Those hours together | 4.18, 5.06, 4.75 | 5.06, 4.94, 4.24 |
| Three hours beside more reads than the cores can answer, once | 5.6, 3.0, 1.9 | 5.8, 3.4, 2.7 |
| Three hours beside nine busy loops, three of them in sessions of their own, once | 6.5, 4.1, 3.8 | 6.3, 4.2, 3.5 |

No node had a strike in any of them. **The price** is paid while reads come in: a sixth of a young node's hours on 3 cores, probably since its compilers then come first, and up to 5% of later ones.
Pauses are longer too, probably while a lowered thread waits for a core to stop on.

**The goal of 15 ms is missed** with a local worker, and met in two hours of three with an idle one. The worker's threads outside the node are the largest cause: lowering them takes 36 ms to 15.
Then the readers' own threads wake 3 to 5 ms late at p99, and in every hour some node pauses for 46 ms or more, which a read goes round only after 4 ms.

The control groups' rules are tested on made-up files only, and nothing was timed under systemd.

### Why not 60 million

The same trial gave 16.0 million encodes and 21.2 million decodes a second, with no change to that path. The goal allows 0.53 core-µs a key.

| Core-µs a key | Encode | Decode |
|---|---|---|
| The nodes | 1.44 | 0.93 |
| All else, at most | 0.56 | 0.58 |
| Of which the benchmark's making of the keys | 0.15 | 0.15 |

So nodes that cost nothing would only just reach it. Profiles on 3 cores show no large part to remove. A node's largest is waiting for memory in the prefetch loop, at 18%, and no other method has 6%.
The search for keys that are not popular takes half of an encode, and a third of a decode. The client's profile is flatter still. Nothing was built.

## Small loads

A 1,000-row load has a few strings in each of 256 shards. The nodes spent about 90 ms of processor time on each load,
not counting the JIT, and much of it went to waking threads: one task for each shard, and a copy request for every few
segments that were announced. Segments of up to 100 strings are now built on one thread and announced together, and a
chain no longer looks at every slab for damage on every request. That left about 72 ms, background merges included.

`bin/bench small-loads --scale 0.1 --loads 800`, one run: p50 15 ms and p99 48 ms alone, and 606 ms at worst beside a
backfill of 20 million strings. In the long run below, on a busier machine, p99 was 71 to 102 ms.

## A long history

After 1,500 small versions, the disk had grown from 21.8 to 29.2 bytes a string. The suspects were the catalog's log and
the padding of tiny slabs. Both were innocent, at about 2 KB a version each. The files' sizes gave it away: the largest
file had been rewritten, in pieces.

Compaction left out shards that were behind. A replica that is a moment late with one small load has four shards in five
behind, so its largest file looked four-fifths unused, and was rewritten for the other fifth. The pieces then merged with
each other, and a merged index takes 4 more bytes a string. Compaction now counts every shard.

`bin/bench history --scale 0.15`, 20,000 versions, one run:

| | Before | After |
|---|---|---|
| Hours, in seconds | 2.25, 2.00, 1.72 | 2.16, 2.28, 1.48 |
| Bytes a string | 21.8 | 24.3 |
| Restart | | 1.8 s |

The median small load rose from 15 ms in the first 5,000 to 19, 22 and 21 ms in the others, while the machine's load varied. One
load took 7 s. No node logged anything, and the cause is not known.

## Commands

In `bin/bench commands --scale 0.1`, no format stood out but JSON Lines, which takes 1.5 to 2.5 times Parquet's client
time to load or encode. In `export` and `decode`, a third of the client's time was page faults on fresh memory. Lists are now
sized from the last answer, and rows that are already in order are not copied. That cut an export of 30 million strings
from 6.5 to 5.5 GB of memory touched. A young space of 768 MB cut it to 1.2 GB, and the kernel's time from about 4.5 to
1.7 s, for 1 s more of collecting. The largest single cost left is Snappy, at a quarter.

Decoding 10 million scattered codes to one Parquet file took 3.5 to 4.1 s and 22 to 29 core-seconds, which misses its
goal of 3 s. Cores were left idle. The suspect, not confirmed, is that one thread makes each row group's pages.
