# Catching up under small loads

## The problem

A node that had missed 3,000 loads into 256 shards was still behind after 90 s while 20 small loads a second went on, at any `--memory`. With no loads it
healed. In [the fault check](fault-checks.md#a-node-that-falls-behind-can-fill-its-heap) a node of 256 MB filled its heap with 434,604 staged segments, and
neither healed nor exited. We took that for a want of memory. It was a queue.

1. Each load that the node staged ended with a new look at the shards that were behind, in case it had committed meanwhile. That look fetched 1,024 versions of
   every such shard from the leader, a quarter of a million entries, to find that the first was still missing. The looks took turns. Once one took longer than the
   gap between loads, the queue grew by a thread for each load, and the repair had to go through all of it before each pass.
2. The node staged every new load. Nothing that it staged could be merged or let go until the repair got there.

## What was changed

**A look goes no further ahead than it has just come.** It starts with 16 versions, and doubles while the chains keep up. So a shard that is stuck costs 16 versions,
and one that follows costs at most twice what it gains. A repair's window is also held to a sixteenth of the memory.

**A shard that is far behind copies no new load.** It could not have acknowledged the rebase anyway, so no commit is lost by that. Far is 128 versions, or as many as fit a
sixteenth of the memory. A shard that is still behind also lets go of the segments that its chain has passed, where it used to keep all until it was whole.

| Other options | Why not |
|---|---|
| Stage nothing until the node is whole | A pass takes a round trip for each shard and a sync, and loads commit meanwhile. It would trail for ever. |
| Stage everything, and drop the oldest | A staged file may be one of the two copies that made a commit count (R8). |
| Repair straight through the small loads that are staged here, in fewer passes | Repair can't read staged segments. If this node has the only copy, the pass would fail for ever. |

## Numbers

Three nodes on one machine, which was busy with other work. One is killed, loads of 300 strings commit, and it returns while more go on. The time runs from its start
to `/ready`. Each row is one run.

| Build | Memory | Missed | Loads a second | Seconds | Its files after 10 s |
|---|---|---|---|---|---|
| f10d56e | 3g | 3,000 | 20 | over 90 | |
| The shorter looks alone | 256m | 3,000 | 20 | 15 | 184, one for each new load |
| Both changes | 256m | 3,000 | 20 | 12 | 11 |
| | 3g | 3,000 | 20 | 4 | |
| | 256m | 9,000 | 20 | 40 | 7, and 17 after 30 s |

The node had 35 to 40 threads. So the first change cures the starving, and the second bounds memory and files. The second would have cured the starving
too, but the first also covers a shard that is stuck near the head.

In the simulator, with the repair held up for 300 loads, the former code asks for 56,151 versions and keeps 300 files. `CatchUpTest` allows 12,000 and 32.

### Round trips

We then asked for 50 loads a second, on a machine with four to five times as many runnable threads as cores. The node of 256 MB was still behind after 91 s. It repaired on one thread, one
shard's round trip after another, and spent the last 40 s near the head, with up to 135 files. Small gaps are now fetched up to eight at a time.

| Side by side on that machine, 3,000 missed | Loads a second, as reached | Seconds | Most threads seen |
|---|---|---|---|
| One gap at a time | 35 | 74 | 144 |
| Several | 27 | 24 | 39 |

The rows above this section are from before that change.

## Left

A node that is too slow to stage every load needs a pass for each run of loads that it missed. If passes take longer than that, it stays a little behind for as long as such loads
keep coming, in bounded memory. Fetching through small staged loads, and stopping at them only when that fails, would need fewer passes. It was not built.

## Copying blocks as they are

Repair unpacked every string at the source and packed it again at the receiver. Now sound blocks travel as they are stored.

`bin/bench rebuild --scale 0.1 --node-memory 2g`, three rebuilds of about 650 MB, on 4 cores of a very busy machine. The builds ran one after the other, not in turns.

| | Before | After |
|---|---|---|
| Start and rebuild | 17.6, 20.2, 21.0 s | 10.5, 9.8, 10.5 s |
| MB/s | 34, 32, 33 | 58, 66, 66 |
| The sources' core-seconds | 12.9, 12.0, 15.6 | 7.3, 3.5, 3.3 |
| A usual hour | 2.05, 1.83, 2.06 s | 2.21, 1.87, 1.75 s |
| An hour beside a rebuild | 2.01, 2.71, 2.19 s | 2.50, 2.74, 2.05 s |

The times include the node's start and the polling of `status`. So half of the disk's speed is not shown: that needs a larger run on a quiet machine. The median hour beside a rebuild
went from 1.07 to 1.34 times a usual one. Nothing slows a rebuild down for a load, except that it takes at most half of the cores.

## Several files at once

At 300 million strings the cores are not the limit: a warm node spends about 50 ns on a string. A pass fetched 64 million strings into one file, synced it, and then read it back on one thread
while nothing else ran. Now a file has 16 million, two are filled while two more are read back, and the reading has a repair's priority. A pass that has gained something begins no file after 5 s.

`bin/bench rebuild` on 32 quiet cores, with three nodes on one disk and 425 to 475 million UUIDs. Each is timed from the node's joining. The former code was not run at this size, so the change's own gain is not known.

| | | | |
|---|---|---|---|
| Rebuilt, MB/s | 1,142 | 962 | 1,072 |
| `dd` just before, writing only | 2,033 | 2,609 | 2,213 |
| Share | 56% | 37% | 48% |

Each byte is also read back, and the index adds a seventh. So the disk moved about as many bytes as under `dd`, and half is the ceiling where reads and writes share one limit. Skipping the reading where a file
replaces nothing would pass it. That was not done at first: a wiped node often has a new disk, which is just when the reading is worth most.

Sources were many already, since a shard's first holder varies. A wiped node has one disk to write to, and a dead one's replicas go to its neighbours in the ring.

## Reading back later

This was [undone](bugs/drain-hands-the-only-replica-to-a-spoilt-copy.md), since a drain or a restore could end on a spoilt copy.

A repaired file now counts once it is synced and its strings, read from the cache, match the catalog, as a load's file does. The scrub then reads it from the disk at once, at its own pace, so a bad new disk still shows soon.
The disk does the same work in all, but the replica is back sooner. Nothing is deleted for such a file until it has been read (R8). A node that holds any damaged file reads back first, as before, or a disk that spoils every write would fill up with copies.

A repair also has a thread for each core, where it had half as many. With both changes, one rebuild of 375 million strings went at 1,340 MB/s, and `dd` just before at 1,770: 76%. Minutes earlier `dd` had reached 2,961 to 3,779, of which it is 35 to 45%.
One hour beside a rebuild took 2.17 s, and the three usual ones 3.72, 1.72 and 1.69. The run's time ended before a second of each, and neither change was timed by itself.

## Standing still for loads

Only moves gave way, by resting three times as long as they had worked. That still leaves an hourly load a rival for its two seconds, and a rebuild never rested, since commits might be waiting for it.

- Rest is now saved up, to 10 s. A short load meets no copying at all, and endless loads leave it a quarter of the time, as before.
- The pulse names the nodes that hold a replica which is behind, so a node knows whether its shards have a majority without it. If one lacks it, or a proof is awaited, nothing on that node rests: all dictionaries share one repair.
- Only the fetcher rests. A source that is not asked does nothing.

In the same run, three hours beside a rebuild took 1.84, 1.81 and 1.78 s, each with all 256 replicas still to copy at its end. The three usual ones before, just after a restart, took 4.35, 2.28 and 1.77.

## Starved by the low priority of bulk work

`bin/faults run --only workers,s3` on 4 cores once waited in vain for 90 s for the cluster to heal. Since 9a3e1a97 a node stages, repairs, serves repairs and verifies at nice 10,
while the trial's clients fill the same cores at nice 0. A node of 256 MB repairs on two threads, with a call for each of 256 shards. It misses more loads during each pass, so it needs several.

Two builds with added logging ran those trials side by side, each on 4 cores of a busy machine. Each ran once, and was stopped after 4 to 6 minutes, before a verdict.

| | Nice 10, and the wider gaps below | No priorities |
|---|---|---|
| A call, in passes over all shards | 80 to 167 ms | 27 to 44 ms |
| Such a pass | 12 to 28 s | 4 to 6 s |
| A verify of 256 shards | 8 to 34 s | 4 to 15 s |
| Longest wait for a clean verify | about 118 s | about 22 s |

The first guess was the race under "Left". f5b1df14 fetches through staged loads, which cuts 20 calls to 2 in the simulator. In the trial it widened the passes by 0 to 9%, so it was removed.

So the priorities were taken out, and with them their gain for small reads in [read-path.md](read-path.md#priorities). Lowering only the loads' threads [came later](read-path.md#priorities-again-for-loads-alone). Not tried: more than two calls at once on a small node.
