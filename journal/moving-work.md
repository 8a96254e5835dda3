# Moving work only when that finishes it sooner

This replaces the rules of [strikes.md](strikes.md).

## The problem

On 250 machines at 45 days, with capped disks and no failure, the hour took 172 to 310 s and had 36 to 186 strikes. A writer struck a node that was late, slow by its *pace*
(which counted the disk's time as work), or idle just after answering. Its shards went to holders that had none of them in memory, which were then later still, and were struck in turn.

The node's own cache and the new index did not end this. With both (0d7789f2), one killed node of eight still cost 144 s and 12 strikes.

## What was built

| Part | Replaces | Rule |
|---|---|---|
| `Stragglers` | `Pace`, `Latencies`, `StageRound`'s timers | Pulses bring each node's counts of work waiting, running and done. The coordinator strikes a node when its stand-ins are idle and would do all of its shards, at four times their own cost, sooner than it will finish. A stand-in is struck only when its count has stopped for 20 s more than that, so there is no chain |
| `Liveness` | `Patience`, `Probes` | A client gives up only a node that is silent, has lost the request, or has been stuck for 30 s. While a node has the request and gets on, a load's timeout doesn't run |
| `SecondTries` | `Pauses`, and the pace rule for reads | A read that is three times as late as usual also goes to other holders, within an eighth of the keys. A node that keeps losing is struck |
| `Offers`, `GroupSearch` | A thread for each offer | A queue for each shard, and one search for all that wait there. A repeated piece joins the first |
| `Delivery`, `Frames.deal` | Rounds | A failed request is sent again at once, and every node gets its share at the same time |
| `Misses` | | A piece that is sent again leaves out the strings that have codes |
| `Servers` | | Each node serves from all three of its copysets, so it has four stand-ins and not two |

Waiting until the stand-ins are idle costs nothing when disks are the limit, since they could not have done the work sooner. In return their cost is measured, and not projected.

Probes could not be deleted, as had been planned. Reads, bulk encodes and Spark's contributions have no coordinator, and only a writer knows that its own link is cut.
For the same reason the verdict goes to the slow node (`DropOffers`), which fails what waits there: that reaches contributions too, and frees its disk.

## Figures

`bin/aged-hour --nodes 8 --shrink 64 --writers 8 --cache 0 --node-cache 3072`, on 4 cores of a busy machine. Every code was right. The dictionary was built by the
earlier engine, so it took 11 GB a node and did not fit the cache. Starting the writers takes about 5 s of each hour. These are single runs, each on what the last had left: seconds (strikes).

| | Usual | Killed | Frozen | Disk ten times slower |
|---|---|---|---|---|
| Cache and index, old rules (0d7789f2) | 12.4 | 144.4 (12) | 105.5 (9) | 29.7 (1) |
| The new rules and group search (5083edcf) | 10.1 | 22.2 (1) | 17.5 (1) | **42.9** (1) |
| And four stand-ins, with running work as half done | 16.5, on caches that the new servers had yet to fill | 18.2 (1) | 16.5 (1) | 19.2 (1) |

With `--nodes 32 --shrink 64 --writers 16` on 32 quiet cores (d0314e1b), five usual hours took 1.5 to 2.6 s with no strike, where 0.4.0 took 246 s. After a restart the nodes were
ready in 26 s, and the hour took 1.8. But a node's served shards now take 2.7 GB and fit its cache, so that is the cache's gain. Failures, and half the cache, try these rules (8230a192):

| `--node-cache` | Usual | Killed | Frozen | Disk ten times slower |
|---|---|---|---|---|
| 3072 | | 6.1, 6.4 (1) | 6.0, 6.8 (1) | 1.6 (0) |
| 1536 | 9.0 (0) | 12.9 (1) | 12.6 (1) | 13.4 (1) |
| The busiest disk's seconds, at 1536 | 6.8 | 9.9 | 9.5 | 10.5 |

A year old (`--nodes 6 --shrink 128 --days 365 --writers 4`, on 4 cores, at 750e9719; 55 GB a node in 11 versions), the disks are the limit. Two hours of each kind:

| | Seconds | Strikes | The busiest disk's seconds | Reads a string |
|---|---|---|---|---|
| Usual | 31.2, 32.4 | 0 | 25, 29 | 0.53 |
| Killed | 43.9, 42.2 | 1 | 39, 40 | 0.58 |
| Frozen | 43.8, 42.7 | 1 | 40, 39 | 0.56 |
| Disk ten times slower | 44.2, 43.7 | 1 | 40, 41 | 0.59 |
| Steady | 15.7, 15.5 | 0 | 12, 11 | 0.24 |
| Only new strings | 2.2, 2.4 | 0 | 3, 4 | 0.006 |

A failure adds 35%, where a quarter more shards make 25 the least. The usual hour misses its target of 16 s because each node reads 3.2 GB in 67,000 operations.

Each part alone, switched off in a copy of `SlowDisksTest` with 14 nodes of 24 shards. Simulated seconds, for seeds 1, 2 and 3:

| Part | Hour | Without | With |
|---|---|---|---|
| Group search | no failure | 39.4, 40.0, 49.6 | 10.5, 22.9, 25.9 |
| `Stragglers` | a disk ten times slower | 85.4, 86.1, 141.4 | 14.5, 28.7, 34.6 |
| Four stand-ins | killed | 37.2, 35.4, 32.6 | 16.7, 27.3, 32.3 |
| `Misses` | killed after its last answer | 21.0, 33.1, 38.7 | 20.3, 35.4, 37.2 |

`Misses` gains nothing there, since so small a shard is scanned whole either way. It cuts what is sent again to a quarter. In seeds 2 and 3 a third of the nodes searched five to ten
times slower than the rest, on equal disks, and in seed 2 one was rightly struck. That was not traced; the test's disk moves under a page for each operation, which the read planner takes long to learn.

On the rig, in three turns each, usual hours took 13.0, 11.8 and 11.8 s with group search and 14.8, 13.8 and 17.6 without, at 0.13 to 0.17 reads a string against 0.18 to 0.21. That is with only 8 writers.
Twice the first hour after a start had one strike with no failure, on overloaded cores. The leader did not yet log writers' strikes.

## How widely a dead node's shards spread

| Copysets of node i | Stand-ins | Most of its 16 shards for one | Pairs of 250 machines that stop loads | Simulated seconds, killed |
|---|---|---|---|---|
| Three neighbours, of which the first serves (before) | 2 | 8 | 1.6% | 37.2, 35.4, 32.6 |
| **The same, serving in turn** | 4 | 4 | 1.6% | 16.7, 27.3, 32.3 |
| i, i+1, i+4 (efe98189) | 6 | 3 | 2.4% | 27.4, 31.1, 35.8 |
| And i, i+2, i+7 (the same, with `-Dpatterns=2`) | 12 | 2 | 4.8% | 27.2, 31.9, 13.2 |

Serving in turn is free: it copies nothing, and an old layout is dealt afresh once. Wider spreads shorten one hour after one failure, but make two failures stop all loads more often,
and would have to be reconciled with racks and with `CoveringNodes`.

## Wrong guesses

- **The ring gives a dead node's shards to four neighbours.** It gave them to two. The busiest disk showed it: 69 s of work against the median's 23.
- **Count running work as done, to be safe.** With three searches running of 16, a disk ten times slower looked a third done, and was struck after 30 s: the 42.9 above.
- **Give each request a fresh timeout when its first holder used it up.** With every offer lost, a timeout of 20 s took 80. A run now gets one extension, and only if the node held the request.
- **Kill the node after a second of disk work.** Once the served shards fitted the cache, that came after the commit, and the benchmark reported a kill that cost nothing. It now fails unless the fault caused a strike.
- **The young hour's join leaves cores idle.** Sampled from `/proc` in two standard hours, 60 to 140 threads were runnable on 32 cores for all but its first and last tenth of a second, most of them the nodes'. More requests in flight would gain nothing.

## Left

- A strike moves all of a node's shards. At three to four times slower, moving only the unstarted ones would be better.
- Two slow nodes that share shards are both waited for, and so is a slow stand-in.
- The grid was not measured with slow disks.
- `Rebase` and `Resolve` still cost a round trip each, about 6 ms in all.
