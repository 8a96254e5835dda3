# Who says that a string is new: another replica, or a second search

[Index runs](index-runs.md) have since replaced the slabs' own index, and the second search has moved to the offer.

## The problem

The serving replica alone did the anti-join. The others copied its segment and acknowledged it from its `checkedSize` on, so the majority vote
covered only the rebase. One bit of one fingerprint, flipped under a sound checksum in one node's file, gave `apple` a second code on all three
replicas. On 250 machines over years such bits flip, and the result is silent and permanent.

The cure also has to last when the index no longer fits in memory. After a year a node has 2.6 billion strings, serves a third of them, and has 3 GB.

## The two designs

**The other replicas check** (23b5d8b, taken out by c3a914d). Each replica that copies a segment rehashes it, checks its index, and looks for its
strings in its own chain before it acknowledges. Any majority has one of them.

**A second search (kept).** The server reads its segment back, checks it, and looks for its strings again before anyone may copy it. No index
proves a miss until it has been compared with its strings.

The first is simpler to trust, since the two computations share no machine. But it isn't enough by itself, which was not obvious: a staged slab is
copied byte for byte, so a bit that flipped while an earlier release built an index is in all three copies, and all three miss alike. Old indexes must be
checked in either design.

## Numbers

Every answer was checked. The kept design against none (b1e1c13 and 604c8de), in turns on an idle 32-core EPYC, with
`bin/bench hourly --dictionary 100000000 --hours 3`. A cell has the median hour of each of three runs.

| | No guard | Second search |
|---|---|---|
| Wall, s | 3.52, 3.72, 3.50 | 3.88, 3.92, 3.83 |
| The worst hour, s | 3.88, 4.10, 3.62 | 4.82, 5.04, 3.99 |
| Core-seconds | 71.8, 74.9, 72.0 | 82.3, 82.7, 80.9 |
| The nodes' core-seconds | 21.3, 20.8, 20.1 | 28.9, 27.6, 27.9 |
| The nodes' peak memory, GB | 18.5, 16.5, 16.2 | 15.9, 16.4, 16.8 |
| Read from disk, GB | 1.62 | 1.62 |

So it costs 7 core-seconds, or 280 ns for each new string, and 0.3 s. The host held the processors back more in its runs (62 to 280 s of waiting, against
11 to 53), which may be some of the worst hours. On one thread, with three slabs, finishing a segment took 177 ns a string. Of that the second search was 46, where the
first takes 57. The rest is mostly unpacking, hashing and checking the index, with 144 bytes of fresh arrays a string. Reusing those is the next gain.

The two designs (c3a914d and 23b5d8b), in turns on 8 cores of a busy machine, with `bin/bench cold --scale 0.1 --hours 1 --ratio 2 --capped-node-memory 256m`.
The capped hour starts from cold, with 2.1 GB of files in 1.06 GB, of which the nodes' own memory takes 0.73. Bytes are the firm figures here.

| | Second search | The other replicas check |
|---|---|---|
| In memory: wall, s | 2.46, 2.37, 2.27 | 2.56, 2.73, 2.67 |
| In memory: the nodes' core-seconds | 4.46, 3.59, 4.17 | 3.88, 5.12, 6.37 |
| In memory: the nodes' peak memory, GB | 6.7, 7.3, 6.0 | 9.5, 6.2, 7.9 |
| Capped: wall, s | 4.51, 4.56, 3.91 | 5.63, 4.35, 4.50 |
| Capped: the nodes' core-seconds | 21.2, 19.4, 18.9 | 23.2, 19.1, 19.3 |
| Capped: read from disk, GB | 0.98, 0.99, 0.95 | 1.30, 1.30, 1.29 |

Checking elsewhere reads a third more, though hits make up most of the reads at this size. At full size, with `cold --dictionary 100000000 --hours 1 --ratio 4` on the idle
machine, the second search's capped hour took 14.1, 11.5 and 11.8 s and read 5.2 GB. The other design's first try finished none of its three runs, and the second wasn't run there.

**Why the second search.** Worked out for a year, not measured: a filter for a second third of a node's strings takes 1 GB of its 3 at 1.1 bytes a string,
even if only one replica checks. Left on disk, scanning it costs 8 s an hour at 125 MiB/s, and twice that after two years, where the whole steady hour should
take about 5. The second search needs no page that the first didn't. Today the first comes at the offer and the second at staging, so a page can leave the
cache in between. An engine that searches each shard once, just before it builds the segment, will have none of that.

## What two searches on one node share

Listing that was most of the work. Each item got the cheapest independent witness.

| Shared | Witness |
|---|---|
| The index's bytes | `SlabCheck`, once |
| A slab's parsed contents and block headers | A second copy. Parsing them again for each load would cost small loads hundreds of kilobytes a slab. |
| The numbering | Sums. They also stop wrong hits, which a flipped bit there would have given for months. |
| The chain: a lost step leaves a chain that claims a version it lacks | The count of strings searched, in the header. A digest won't do, since a replica that has merged no longer has it. On a mismatch a replica does the whole anti-join itself. |
| The seed, and the header after the check | The seal |
| The strings, from the socket to the segment | The writer's sum of places, and then each slice's digest |
| Machine code | A loop of its own, though the two still share small functions. This is what the other design would have covered. |

## What failed, and wrong guesses

- `SlabCheck` was taken to be complete, but it never compared a block's `first` and `last` with its entries, nor the end of a line's range with the block's.
  Too high a `last` sends lookups to the wrong block. `FlippedBitTest` now flips every bit of a slab under its checksum: each is refused, or changes no answer.
- The first plan let the seal stand for "checked" for ever. Then old files needed a second mechanism, and a file that was rewritten in place passed for checked. One
  record of each file's time of last change serves both. Checking everything at each start needs no record, but takes nine minutes at a year's size on a capped disk (worked out).
- Searching again at the offer would never read a page twice, but would leave the way from there to the segment unguarded.
- The first try of the other design (ae078c7) ran out of heap in two cold runs, and timed out in the third. Copies piled up while their checks waited for the disk.
- The simulator's first drill asked `verify` between its two loads, which found the bit before the load could. Its planted bug then took 192 seeds to catch, and now takes 58.

## Every paired check

| What could be wrong | What else must agree | Start reading at |
|---|---|---|
| A piece's strings, or the node's hashes of them | The sum of the writer's own hashes | `server/replica/GroupSearch` |
| The misses, while they wait for staging | The digest that the second search made of them | `server/replica/CandidateMerge` |
| The search, or anything that it keeps in memory | A second search for the misses, with its own loop and copies of what it reads. It hashes again each string that it compares. | `storage/SecondSearch` |
| A slab that is staged, merged or repaired | It is read back against its digest before any use. | `storage/SlabCheck` |
| A merged slab whose blocks were all copied from checked slabs | In place of that, a 64-bit hash of a second reading of those blocks, the chain's digests for their codes, and one string's hash for the shard | `storage/CopyCheck` |
| A slab that is found on disk | The same check, before it proves a miss. The node remembers that while the file is unchanged. | `server/replica/CheckLog` |
| A run of the index | It is read back against a sum that was made from checked strings, or from the runs that it merges. A file that has changed since is rebuilt. | `storage/index/RunScan` |
| A pair that small reads will repeat | A second search that finds the same pair, and then a checksum | `storage/cache/PopularTable` |
| A level's slices | Each is read back against a sum made from checked strings and the slice before. Together, their values and fingerprints must make the outline's sums. A rebuilt one must have the sum that the outline records. | `storage/index/LevelBuilder` |
| A level's outline | It is read back against a sum made from checked strings, and again in each process before it proves a miss. Each search copies and checks its own pages. | `storage/index/LevelOutline` |
| A run's filter | Each entry passes it as it is cached, and those make the run's sum | `storage/index/RunFilter` |
| A cached pair, before it has its checksum | The code and the string's hash, noted as it was found | `storage/RecentStrings` |
| Which strings the runs cover | They have no gap, and the chain's digests | `storage/ShardIndex` |
| A segment's header, or the server's seed | A *seal* over both, which each replica that copies it works out | `storage/SlabHeader` |
| The server's chain | Each replica's own count of the strings that were searched (R6) | `storage/StagedSegment` |
| The codes of a slab's positions | Sums that each answer checks, and a digest of the positions that a rebase dropped | `storage/Numbering`, `StagedSegment` |
| The list of a shard's slabs | A seal on each link and on the whole, checked when the second search takes its own copy | `storage/Chain` |
| A node's copy of the seed | When it opens a dictionary, a slab's seal, or else the digests of its smallest slabs | `storage/SeedCheck` |
| The rebase | A majority of the replicas (R7) | `server/leader/Quorums` |
| The leader's record of a commit | A second one, from other replicas' answers, once the first is under its checksum | `server/leader/RebaseRound` |
