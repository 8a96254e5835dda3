# Placement: a stored ring, and moves that give way

## The problem

Placement must keep a shard's replicas in different racks, keep few the pairs of nodes that share a shard (any such pair, dead
together, stops all loads), even out storage and serving, and copy little when a node comes or goes.

The first placer (d87ee2c) sorted nodes by their rank in their rack over the rack's size, and gave each run of three neighbours an
equal number of shards. Its test allowed a drain to copy as many shares as a rack has nodes. Run alone on larger clusters, it showed
two faults. One node less gave every node of that rack new neighbours, so the cost grew with the cluster. And whenever racks
differed in size by even one node, some shards had two replicas in a rack.

## Options

| | Why not, or why |
|---|---|
| Move single replicas from the fullest node to the emptiest | Copies exactly one share. But a drain of 250 nodes adds some 40 pairs to the ring's 500, and they never go away, so placement drifts toward random. Not built. |
| Three lanes of intervals, with racks laid end to end | Even and rack-safe for any racks, but every boundary shifts at each change. Not built. |
| An order that follows from the nodes' ids | Needs no state, but can't put a new node in a drained one's place, so racks get out of step. Not built. |
| **Store the ring in the layout** | 2 pairs a node at most, whatever the history, and changes are local. |

`Ring` drops the nodes that left, puts each new one where its rack clashes least, and then moves single nodes while that lessens the
clashes. A copyset is a node and the next ones *that racks allow*. `Placer` leaves each shard in the copyset most like its holders, and
shifts shards between copysets while that evens the nodes. `Servers` then chooses who serves, by augmenting paths, which copies nothing.

A share is what one node holds. These come from calling the placer alone, with 3 replicas and 1,024 shards (4,096 for 250 nodes, and
8,192 for 1,000). "Churn" is the mean over 100 drains and additions at random.

| Nodes, racks | Drain, in shares: before | after | Churn: before | after | Shards with two replicas in a rack after churn: before | after | Replicas on a node after churn |
|---|---|---|---|---|---|---|---|
| 60, none | 1.6 | 1.8 | 1.6 | 1.7 | | | 52 to 53 |
| 60, 6 | 7.8 | 1.8 | 11.5 | 1.9 | 0 | 0 | 51 to 53 |
| 250, 10 | 18.0 | 1.9 | 36.7 | 1.7 | 0 | 0 | 49 to 50 |
| 1,000, 25 | 28.8 | 2.1 | 72.3 | 1.7 | 0 | 0 | 24 to 25 |
| 60, 3 | 13.4 | 5.5 | 9.6 | 5.7 | 34 | 0 | 48 to 54 |
| 250, 3 | 28.0 | 6.0 | 34.2 | 6.1 | 67 | 0 | 44 to 51 |

With racks of 20, 10, 10, 10 and 10 nodes, 340 of 1,024 shards had two replicas in a rack; now none has. Adding a node got dearer:
about 2 shares where it was 1.5, and 4.3 with 250 nodes in 3 racks.

## Wrong guesses

- **Minimise the sum of the squares of the nodes' loads.** With exactly 3 racks each rack holds every shard, and the ring has a seam
  where a node is missing. Squares split the difference there: 34 to 68 replicas, around a mean of 49. The fullest node sets a load's
  pace, so each replica over the share now weighs 30 times more, which gives 25 to 51. The nodes at a seam stay underused.
- **Shifting from the fullest copyset to the emptiest is enough.** With that weight, a new node's partners were full before it was,
  and it could stop at 14 replicas of 25. Shifts between neighbouring copysets fill it. With 3 racks they raised a drain from 4 shares to 6.
- **Move a node in the ring only for a large gain.** It saved a share on some additions, and left a node at 200 replicas of 236.

Racks can't always win: one node with a mistyped label would get a replica of every shard. They are kept apart only while that gives
no node over twice its share.

## How widely a dead node's shards spread

A node's *partners* are those that it shares shards with. `Servers` deals a dead node's 16 or so shards evenly to its four. They serve them cold, so more partners would shorten that hour.
But any two partners that are down together stop all loads. 69a438e2 has wider rings, whose copysets lie at distances such as (0, 1, 3), with `SpreadTrial` and `bench/spread-trial`.

| Partners | **4** | 6 | 12 | 18 |
|---|---|---|---|---|
| A node killed at 45 days, s. With none, about 2 | 4.5, 4.7, 5.0 | 3.9, 3.6, 4.5 | | 2.7, 3.4, 2.9 |
| After a year, s. With none, about 25 | 38.7, 41.2, 39.4 | 35.9, 35.5, 38.1 | | 30.5, 30.9, 31.1 |
| Shards for the busiest stand-in | 4.8 | 4.8 | 2.8 | 1.8 |
| Pairs of nodes whose loss stops loads | 1.6% | 2.4% | 4.8% | 7.2% |
| With a rack down, the other nodes whose loss does | 44% | 67% | 100% | 100% |
| Triples whose loss loses strings | 250 | 250 | 500 | 750 |
| Shares that a drain copies | 1.7 | 2.0 | 3.3 | 4.1 |
| Shards that every third node, which small reads ask, would miss | none | 33% | 17% | 33% |

The hours are the aged rig's `killed`, with 19 nodes and 8 writers, at `--shrink` 60 and 150. The three widths ran side by side on 32 cores. Each hour had one strike, and every code was checked.
The other rows are the placer's alone, for 250 nodes in 10 racks. It was not tuned for the wider rings: with 19 nodes the busiest stand-in has 4.0, 3.1, 2.0 and 1.3.

**Four stay.** They meet the goal of 12 s at 45 days. Eighteen would save 2 s then, and 9 s after a year, in the few hours until a repair ends. For that, a second failure would be 4.5 times as likely to
stop loads, which lasts until a machine is back, and a third three times as likely to lose strings. Any wider default would also make every existing cluster copy a third or more of its data.

## Giving way to loads

- Each node receives at most 16 replicas at once, and at most 48 of its shards are being copied.
- While a load was open, both ends of a copy rested three times as long as they worked. `Throttle` now [saves its rest up](catching-up.md#standing-still-for-loads).
- A change of holders makes a staging load start its pass again, and the mover made one every half second. It now waits for the loads
  that are staging, for 10 s at first and twice as long after each interruption (`GapBetweenLoads`). This is from reading the code: no run was
  long enough to starve a load.

One of 4 nodes was drained, with 30 to 50 million UUIDs, on a shared machine with other work running. The large loads' counts of new
strings were checked, and the small ones' codes for being the next in line.

| Loads | At rest | During the drain: no throttle | Throttled |
|---|---|---|---|
| 1.66 million rows, on 8 cores | 1.1 to 1.6 s | 1.6 to 2.1 s; drained in 6.8 s (one run) | 1.8 to 2.2 s; 7.7 and 7.8 s |
| 1,000 rows, nodes on 4 cores: median | 51 ms | 160 and 102 ms | 88 and 96 ms |
| The same: worst | 199 ms | 864 and 567 ms | 666 and 615 ms |

**The rests show no gain beyond the noise at this size.** They stay because they cost little, and because the copies that they are for
last minutes on one core. That case is unmeasured.

A dictionary of 3 million strings, created on 3 nodes with the default 256 shards, spread over 30 node processes in 17 s. Each ended
with 25 or 26 replicas and served 8 or 9 shards. The 203 small loads meanwhile took 79 ms at the median and 491 ms at worst.
`ResizingTest` grows, breaks and drains a real cluster while it checks every code of its loads and pinned reads.

## Left

- Ten times as many nodes is even only from a small start. Created on 8 nodes, a dictionary has 3 or 4 shards served by each of 80.
- Each dictionary is evened alone, and all nodes count as equally large.
- Repair reads from a dead node's four neighbours only. That is the price of few pairs.
