# What a node spends on each key

## The problem

A node's share of [a fleet's hour](fleet-hour.md) cost 0.44 to 0.51 core-seconds, and had to be clearly under 0.45. In [the standard hour](node-hour.md) the nodes cost 327 ns a key, and five times DuckDB's speed needs 30% less time.

**The fleet's node lost a tenth of its time. The standard hour and the first load gained nothing that shows.**

All figures are from five cores of an EPYC whose other cores were busy, with every code checked. They are core-milliseconds of one node in one hour, from a profiler's samples.
Whole runs differ by a fifth there, so only stages are compared, and differences of 2 ms mean nothing. The fleet is `bin/bench fleet` with three nodes of two cores each, over 12 hours, and a node took 540 ms before.

## A fleet's node

| Change | Stage | Before | After |
|---|---|---|---|
| A merge's copied blocks are compared, and not hashed again (`CopyCheck`) | Merging packs | 31 | 12, and 18 in a later run |
| Reads are planned only once a lookup has needed the disk | Comparing hits | 57 | 46 |
| A piece's size is read without its table of shapes; one callback for each piece; a plain hash of its name | Queueing pieces; opening them | 18; 28 | 8; 29 |
| Strings of up to 64 bytes are all copied as 64, and repeats are touched before they are compared | The union of a shard's pieces | 25 | 18 |
| No streams in `Candidates.codesOf` | Giving new codes | 9 | 6 |
| Mixed strings are packed where they wait, and a slice's digest needs no array | Staging, without its read-back | 24 | 20 |

Changes in one row were not timed apart. Merges vary the most, since a node has one or two in the 12 hours: single nodes took 23 to 45 ms before, and 9 to 25 after. None of this was timed on an idle machine.

### Checking a merge

Three quarters of a merge went on unpacking and hashing every string of the new slab, though nearly all of its blocks are copied whole from slabs that have passed that check.
The merge now reads each block a second time, and the slab that comes back from the disk must have those readings' hashes. Its codes must give the chain's digests.
A slab with any block that was packed again, or from a slab that has not been checked, gets the whole check as before.

**The first version summed the blocks with CRC32C, and its own test failed.** That test changes a page by the CRC's polynomial, which no CRC32C over it can see, so the check added nothing to the page's checksum. It now uses a 64-bit hash.

No seed's blocks had the 4,096 strings that a merge copies whole. That limit now shrinks with the size of a full file, so the seeds that merge in tiers copy every block.

### Planning reads

[It had been rejected](fleet-hour.md#a-nodes-share), since a wrong guess costs a read for each hit. So there is no guess: the cache counts lookups' misses, and a search plans all that it has left as soon as that count moves. At worst, 64 hits wait for the disk one after another.

## Scattered hits

A hit reads about 1.3 pages of 516 bytes, and each page takes about 100 ns to come from memory. I took that for latency.

| Tried | Result |
|---|---|
| Touching the pages of 64 hits together, and then comparing (04c6e825) | Copying fell from 18 ms to 2, and the touching took 17. So the core's share of the memory's bandwidth is the limit |
| The two searches take turns of 2,048 keys, so that the second finds the index in the core's cache | 15 ms against 15 |
| Handing out a search's codes to its pieces with no branch | 23 against 23 |
| A large slice goes straight into its segment | It hardly ever ran. Most shards get a second, tiny search for late pieces, whose slice overlaps the first |

Only fewer bytes would help. Checked lines of 64 bytes could save at most the 25 ms of copying and summing pages, which is 5% of the node, for 9 more bytes of memory a string. They were not built.

## The standard hour

This is `bin/bench hourly --scale 0.1172 --create-arg=--shards=30`, in hours 3 to 8, with the old and the new build as nodes of one cluster. A node has 1.68 million keys an hour.

| Stage | Before | After, on two nodes | Floor | How the floor is counted |
|---|---|---|---|---|
| Unpacking and hashing | 13 | 14, 15 | 13 | It is at [its roofline](node-hour.md#stages) |
| Probing, in both searches | 79 | 84, 79 | 45 | The base run and one young run, at today's cost of a probe |
| Comparing hits | 55 | 55, 57 | 40 | Pages summed in place |
| Listing keys, keeping misses, answering | 52 | 55, 59 | 25 | Half of the passes, which is a guess |
| Staging and its read-back | 29 | 31, 31 | 29 | R4 |
| Copying and writing segments | 40 | 42, 47 | 30 | One copy fewer on each side, which is a guess |
| Saving, merging and checking runs | 50 | 51, 51 | 30 | One replica merges and checks, and the others copy |
| **All of these** | **317** | **332, 339** | **210** | |

The new nodes ran without the JVM's cache of profiles, and one was the leader, which probably explains their few percent more. Planning costs little here, since close hits were already asked for in long ranges.

These stages are 8 core-seconds at full size. **All of their floors together would save under 3 of the hour's 34, and 10 are needed.** So none of these was built:

| Design | What it would save at full size | Why not |
|---|---|---|
| One replica merges the index, and the others copy it | 0.5 core-seconds, less the copying | Replicas that don't serve a shard already merge a quarter as often. It all follows the commit, so the hour is no shorter |
| One young run, and not up to five | 0.7 core-seconds of probes | Merging it every hour costs about three times that |
| Summing and comparing pages in the cache, with no copy | 0.4 core-seconds. Alone, a page took 26 ns against 41, and with AVX2 30 against 45 | Bytes would be compared that are not the very ones summed, for 1% of the hour |
| One checksum over 32 pages | Nothing: 39 ns against 41 | |
| Letting the index's fingerprint stand for a hit's checksum | About 1 core-second | It changes R4. A CRC is certain for a few flipped bits, and a fingerprint only likely |

## The first load

At an eighth of its size, three new nodes take 47 core-seconds for it, of which about 20 are compilers and 5 the kernel's clearing of fresh pages.
On warm nodes, merging waves costs 43 ns a string, which is 13 of the whole load's 270 core-seconds. So the target of 170 is not within the nodes' merging, and the disk can start sooner only if the writer offers each range once.

| Change | Gain |
|---|---|
| A node compiles no Snappy kernel, which it never uses | Alone, its vectors are ready after 0.74 to 0.87 s against 0.99 to 1.17, for 1.8 to 2.1 core-seconds against 2.7 to 2.9. Three runs each, in turns |
| Packed keys are chosen a word at a time when waves are merged | Not timed alone. That step was 6 ns a string |
| `-XX:MaxTenuringThreshold=0`, so that candidates are copied once (not kept) | The collector took 1.1 core-seconds against 1.0 on the other node that did not lead |
