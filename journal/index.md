# The index: sorted runs with filters, or one table

[Index runs](index-runs.md) have since replaced the slabs' own index, and the second search has moved to the offer.

## The problem

Every load asks each shard, for millions of strings, "do you have this one?". More than half of the distinct ones are new.
The strings lie in immutable segments, one for each version, so something must lead from a hash to a string. It has to be
quick while the dictionary fits in memory, bearable when it doesn't, within 28 bytes a UUID, and never wrong about a miss.

## Options

**Slabs (kept).** Each segment is written once, together with its own sorted fingerprints and Bloom filters. Eight files
of about one size are merged in the background. A lookup tries each slab's filter in turn.

**One table** (commit 38f885f, taken out by f8e0ed1). Slabs hold only strings. Each shard has one mutable file of 512-byte
checksummed pages in hash order, with 8 bytes a string: a fingerprint, and the string's rank in its shard, which no merge
changes. It is 60 to 85% full, and is rebuilt larger past that. All three replicas update it in the background after a
commit, and a lookup that comes sooner does the update first. Its header says how many strings it durably covers, and
inserts can be redone, so a restart adds only what is missing. It has the same read-ahead as the slabs. Files of strings
are still merged, to bound their number.

The table was first written through its memory map. The nodes took 12 to 18 core-seconds an hour, against 5 to 6 with
slabs, and `perf` put 53% of it in TLB shootdowns: syncing write-protects every dirty page, one at a time, on every core.
That is no fault of the design, so the measured table reads through the map and writes runs of 256 KiB with `pwrite`.

## Numbers

`bin/bench` at `--scale 0.1` (2.5 million new strings an hour), three nodes, every answer checked. The standard dictionary
began with 30 million strings and had six hours of history before the first figure; the mixed one 20 million and five.
The designs took turns, three runs each, on the same code but for the index. That code predates the tuning of the packer
and of the slabs' lookups; the table's commit was rebased over those later.

The 32-core machine had other work throughout, and it was uneven. "Others" is its core-seconds during each hour. Bytes are
exact, core-seconds are rough, and wall times that differ by less than a half say nothing.

### In memory

A run (`history --versions 0 --hours 1`) starts the nodes, loads two hours, and then kills and restarts a node. The
first hour includes the JIT's warm-up. An `m` marks an hour that set off a merge, and a `g` one in which tables grew.

| Standard | Slabs | Table |
|---|---|---|
| Wall s, first hour | 2.7, 2.0, 3.0 | 1.8, 1.9, 2.1 |
| Wall s, second hour | 2.2 m, 2.5, 2.6 | 1.8 m, 1.5, 2.1 |
| Nodes' core-s, first hour | 9.6, 10.1, 16.6 | 11.5, 11.4, 12.2 |
| Nodes' core-s, second hour | 15.6 m, 5.9, 6.8 | 11.9 m, 5.0, 5.4 |
| Others' core-s | 29 to 59 | 13 to 33 |
| GB written, a plain hour | 0.17 | 1.91 |
| GB written, mean of the six | 0.43 | 2.07 |
| Bytes a string | 21.8 to 23.4 | 26.1 to 28.7 |
| Restart, s | 1.7, 2.1, 2.0 | 2.1, 1.6, 1.6 |
| Pinned encode, million keys/s | 9.7, 7.1, 5.9 | 7.4, 6.4, 8.3 |
| The same, nodes' core-µs a key | 1.4, 1.7, 1.6 | 1.3, 1.6, 1.4 |
| Pinned decode, million keys/s | 15.0, 12.2, 10.5 | 9.7, 11.2, 12.3 |

Pinned reads (`reads --clients 200 --seconds 2.5`) ran after 15 hours. Decoding is the same code on both sides, so that row
shows the noise.

| Mixed | Slabs | Table |
|---|---|---|
| Wall s, first hour | 3.3 m, 2.4, 3.2 | 2.1, 2.3 m, 2.9 g |
| Wall s, second hour | 1.8, 1.8, 2.9 | 1.9, 2.5 g, 3.2 |
| Nodes' core-s, first hour | 30.3 m, 11.6, 10.5 | 11.4, 14.7 m, 16.0 g |
| Nodes' core-s, second hour | 4.0, 3.9, 5.8 | 7.7, 7.7 g, 5.3 |
| Others' core-s | 28 to 78 | 25 to 81 |
| GB written, a plain hour | 0.17 | 1.35 to 1.91 |
| GB written, mean of the six | 0.63 | 1.77 |
| Bytes a string | 25.1 to 25.8 | 26.3 to 29.4 |
| Restart, s | 1.4, 1.7, 2.4 | 1.5, 2.8, 1.9 |

### Beyond memory

The next three hours, each from cold, with the nodes in one 800 MiB cgroup. Their own memory took about 750 MB of it, which
left under 100 MB of page cache for 3.5 to 6 GB of files. An `r` marks an hour in which the bytes or the commit's time suggest
that a node was passed over as slow and its work sent again (see [beyond-memory.md](beyond-memory.md)).

| Standard | Slabs | Table |
|---|---|---|
| Wall s | 3.3, 4.0 r, 5.6 m r | 6.9 g r, 9.5 g r, 8.4 r |
| Nodes' core-s | 19, 25, 33 | 29, 50, 36 |
| GB read | 1.5, 3.0, 4.8 | 4.9, 9.5, 7.5 |
| GB written | 0.17, 0.21, 1.5 | 3.3, 4.9, 2.8 |
| Others' core-s | 27, 6, 141 | 16, 21, 146 |

| Mixed | Slabs | Table |
|---|---|---|
| Wall s | 4.5, 4.6 m r, 4.8 r | 3.5, 6.4 r, 3.4 |
| Nodes' core-s | 16, 38, 20 | 20, 27, 22 |
| GB read | 1.2, 5.0, 2.7 | 3.3, 4.6, 3.4 |
| GB written | 0.17, 1.6, 0.20 | 1.9, 2.0, 1.9 |
| Others' core-s | 108, 77, 95 | 75, 117, 74 |

## Why slabs

In memory the two are level, and at this size the mixed hour is level beyond memory too. What decides is how the cost
grows. An hour's inserts touch every page of the table, so **every hour rewrites the whole table on all three replicas**,
and beyond memory reads it first. That is 11 times the slabs' writes here, where the dictionary is 20 hours' worth. By
arithmetic it is 60 times at 3 billion strings, and it stops growing only when each new string costs a 4 KiB read and write
of its own. The work of a load would follow the dictionary's size, which R12 forbids. Slabs rewrite a string once for each
eightfold growth.

Less weighty:

- The table went over 28 bytes a UUID each time it grew (up to 29.7). A fresh slab needs no ordinals, so it takes 21.8.
- With a table, a new string costs a read unless 10 to 13 bytes a string stay cached. The filters are 1.6.
- A staged segment without an index must be looked up whole in every rebase, however small the rival.
- A lost write leaves an old page with a good checksum, which reads as a miss. An immutable page has no older self.

## Surprises and wrong guesses

- One probe against up to eight filters should have won pinned reads clearly. It saved about a tenth of the nodes'
  processor time, and nothing that showed in the throughput.
- Updating the table three times over should have cost much more processor time than building an index once and copying
  it. In a plain hour it didn't show.
- Merging is the slabs' weak spot: 6 to 20 more core-seconds in the hour that sets it off. In the mixed run the first load
  was small enough to be merged with seven hours, which wrote 2.9 GB.
- The table's update is off the load's critical path, so the wall time hides most of its cost until the disk is the limit.

Not measured: full scale, a sparse hour against the table, pinned reads beyond memory or on the mixed ids, and a table with
filters or a write buffer in front, which would be sorted runs again.
