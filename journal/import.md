# Importing codes

**Problem.** A firm has 3 billion codes already. Here a code is a position in hash order, so loading its table kept 0 codes of 1,000,000. An imported code doesn't
tell its shard, so decoding needs a second map. And the writer, the search and the cache were all being replaced at the same time.

## Where the codes go

| Option | Bytes a UUID | Verdict |
|---|---|---|
| A span of length 1 for each string | 16 + 16, on the heap | No. |
| Labels beside the strings, and a hidden second dictionary from label to position | about 33 [E] | The plan. Two dictionaries must then commit in one record, and be moved, dropped, witnessed and backed up as one. |
| The same with a full copy of the strings, by code | about 44 [E] | One hop to decode, but two places to erase. |
| **Labels that hold both directions** | 24 | Chosen. |

Only the last was built. Without gaps an import's codes are a permutation of its positions. So the entry at position p can hold its own code, and also the position
of the string whose code is p. With gaps it holds the p-th lowest code, the version's record says where each shard's part of that list ends, and the node interpolates.
That word takes no byte in a block with no gap.

Labels ride on `Strings` and lie inside packed blocks, and `digestTerm` covers them. So offers, staging, copies, merges, repair, moves and backups carry them with no code of
their own. A label follows its key, so a hit reads no further page. The label's two halves enter the digest as separate terms: each of the importer's sorts sums its own, and
the catalog commits only if the replicas' digests add up to that.

## The commit

The pairs are the only contribution to an ordinary load with no rows, so the importer has none of the coordinator's protocol. The plan is in the catalog, under a load id that is a digest of it.
A first sketch kept the plan on the attempt. But a writer reopens an aborted attempt by itself, and its strings would then have been committed with positions for codes. So no attempt
of such an id opens without its plan.

Loads are held from the plan, not from the commit: one load after a killed import would make the old codes clash for good.

A load that was paused across an import and a `resume` is rebased over labelled strings. The digest term to take away is the staged string's, which has no label.

## The sort

`Piles` deals rows into 256 ranges, and again where a range is too large, so one class serves for hashes and for skewed codes such as Spark's `monotonically_increasing_id`.
It is one process. Several would need a second exchange, by code, and a migration happens once.

A wrong guess: that a table of blocks' headers in a slab's contents needed no check of its own. The test that flips every bit of a slab found it at once.

## Numbers

`bin/bench moving-in --scale 0.04` checks every answer. This is one run, on 4 cores of a very busy machine, with no AOT cache.

| Step | Loaded | Imported |
|---|---|---|
| Building | 12 million in 12.1 s, on cold nodes | 15 million in 18.6 s |
| Bytes a string | 18.6 | 24.6 |
| Decoding 10 million, three times | 9.5, 4.9, 5.8 s | 11.2, 8.0, 7.7 s |
| Three hours afterwards | 2.2, 2.0, 1.4 s | 1.2, 1.0, 1.2 s |

The imported dictionary came second, on warmer nodes, so the last row shows only that no large cost hides there. With no `--memory` the importer took 14.6 GB.
With `--memory 3g` the same 15 million took 7.2 s to load and 15.4 s to import, under a profiler that showed no one hot spot.

A later run, with `--scale 0.05 --node-memory 2g` on the same busy cores, had the import in the warm worker, and a load of the same 18.75 million strings just before it:

| | Loaded | Imported | Aim |
|---|---|---|---|
| Building, s; the writer's core-seconds | 2.9; 2.6 | 14.1; 38.8 | 2.5 times |
| Decoding 10 million | 2.9, 2.0, 1.5 s | 5.5, 4.9, 4.9 s | twice |
| Three hours | 1.67, 1.12, 1.08 s | 0.82, 0.78, 0.84 s | 1.2 times |

Both of the first two miss, since loads and decoding have become quicker. The importer sorts twice, copies each fragment four times, and grew the worker from 3 GB to 13.8, all of it memory touched for the first time.
`decode` asks for codes in rising order, so a node reads a loaded dictionary's pages in turn. An imported one's positions are scattered, and each costs a page. The cure is to find a whole wave's positions first, and fetch in their order.

## At full size

300 million UUIDs on 32 hyperthreads of Zen 3, with every answer checked. The first column is `moving-in --dictionary 225000000 --build-with-codes`. The second is from [a shortened run](dictionaries.md#at-full-size) on another machine, with a busy host, so only the ratios compare.

| | fa284aab | c379cc1e | Aim |
|---|---|---|---|
| Import; first load, s | 48.7; 29.9: 1.6 times | 59.8; 27.2: 2.2 times | 2.5 |
| The imported hour | 1.03 times | | 1.2 |
| Decoding 10 million: imported; loaded, s | 1.62 to 2.88; 0.76 to 1.19: 2.35 times | 2.13, 1.60, 1.48; 1.41, 0.92, 0.84: 1.75 times | 2 |
| Erasing 10,000: hidden; gone, s | 1.83; 46.6 | | 2; 60 |

Both first loads were [slow ones](first-load.md). Against 14.6 s the import would miss, and it has not been timed on a machine in that state. It took 450 core-seconds in the worker, which grew to 33 GB, and 255 on the nodes,
whose 22 GB of strings go well past the disk's burst.

Three changes lie between the columns:

| Change | Its own gain |
|---|---|
| `decode` finds all positions first and fetches in their order, and nodes copy labelled keys without unpacking them | For 1.25 of 37.5 million codes on four cores, the nodes went from 1.65-2.00 core-seconds to 0.99-1.15. Half of the lookups' rest is finding the positions |
| Shards are sent one after another to each node, which stages them meanwhile | Not shown. Four cores are full either way, and the second column is the slower |
| Piles are freed in eight steps, so the sorted blocks take their memory and temporary disk | Not measured |

## Under faults

An import first checked its pairs against `latest`, which is the last version that the witness has. Six seeds of 4,000 showed it refusing sound pairs for that. It now waits for the witness.

The trial `moving-in` ran once: 115 faults, 25 tables imported, loaded over and erased from, and no violation. It has no planted bug of its own, and does not look for the bytes.

## What is left

- Time the import in turns with fa284aab on one machine.
- Half of a cold importer's samples are allocation. Reuse its `Rows` and keys from pile to pile.
- `export`, and decoding through the library, still fetch imported strings in the order of their codes.
