# Healing after disks and neighbours fail

## The problems

Each was measured again before any change, on five nodes with the default `--repair-after` of 2 minutes.

1. **A full or dead disk under a running node was never repaired away.** The leader left out only the nodes that were silent. With two such disks no load committed in 150 s.
2. **A limit on the size of files was invisible.** After a failed load a node tried a file of 4 KiB, which fitted. Loads failed, and `status` listed no problem.
3. **Dictionaries were repaired one at a time.** A move counted only if its node had seen the topology's very revision, and each new layout raised that. Five minutes after two nodes died, 195 of 200 dictionaries still took no load.
4. **Two dead neighbours stopped loads for all of `--repair-after`.**

## One clock for every outage

`Outages` keeps, for each node, since when it has been of no use: down, with a disk that fails or hangs, or too full for loads. Everything else asks it. After 10 s the node is
*lost* to a shard that has no majority without it, and after `--repair-after` it is left out of the target. So a rescue is the ordinary repair, sooner and smaller. It moves one replica, to the node
that the later repair would choose, and nothing is copied twice.

**Full is not dead.** Treating a full node as one that is down has two faults, both found by reasoning and now in `OutagesTest`:

| If a full node were simply left out | What is done |
|---|---|
| In a cluster that is nearly full everywhere, its replicas would fill the others, and one full node would become a stop. With three full nodes and one new one, nothing would move at all. | It is left out only while the others have room for all that it holds, and number a majority. |
| Losing its replicas gives it room. It would count as sound, get them back, and fill again, and two such nodes would stop loads in every cycle. | It stays out until its disk could take 1.25 even shares, or is nine tenths as large as the average. A new leader applies that to every empty node, so nothing is stored. |

The second threshold is there because a new node of the usual size would otherwise be refused by a cluster that is 85% full. The price is that an empty node with a much smaller disk than
its share needs gets nothing, where it used to be filled.

**A node watches its own disk.** `DiskWatch` sees every operation on `data/`. A failure starts the trial, which now also writes the last 4 KiB of a file as large as the one that failed. That is sparse, so it costs no room, and it meets
`ulimit -f` just as the load did. Trying the whole size each second was rejected: that can be gigabytes. At first only writes and listings were watched, and a dead disk went unseen with no load running, since the first call of the
once-a-second check is a `stat`.

## Why a rescue loses no confirmed load

- A rescue is a move. The new node fetches the strings, checks them against the catalog's digests, syncs them, and proves the head in the commit turn. The log takes the new holders only if the head is still that one (R9).
- A confirmed version is on a majority of the holders. Replacing any one of them by a node that has every version leaves it on a majority. So it doesn't matter which dead holder goes.
- If the survivor missed the last load, nobody can prove the head, and loads wait as before. A survivor's own word that it is whole only decides whether to try.
- A load that staged under the old holders can't commit under the new, since the epoch has risen (R1). A replaced node keeps its files until a holder has read the shard from its disk (R8).
- The clock decides only when. A node that was merely cut off is replaced early, which costs a copy.

One thing does rest on waiting. If the voters were restored in a way that doesn't show, the holders that have the newer versions are what stops the old catalog, and loads wait for a majority of them. Replacing them after 10 s would
cut that protection from 2 minutes. Restores come with a start of the whole cluster, so then a node that has not been heard gets its full time.

| How to tell a cold start | |
|---|---|
| This leader has not heard the node | Then a leader that dies with its neighbour is never rescued from, and that is two pairs in five. |
| The roll call: most nodes were in service when first asked | A second election, seconds after a cold start, passes for a warm one. |
| The leader's process is young | A voter may have waited for the others for an hour. A new cluster would also be slow for its first minutes. |
| **A flag in the pulse, which nodes keep in memory and tell the next leader (kept)** | It is set once every node has been heard, or `--repair-after` has passed. A full stop clears it. |

## Dictionaries together

| Option | |
|---|---|
| Submit all layouts at once, with revisions r, r+1 and so on | Unsafe. If a drain takes the place of the first, the second still finds its revision, and applies to members that it never saw. |
| One command with many layouts | A new stored record, and every dictionary's commit turn held until the slowest has proved. Not built. |
| **Each dictionary steps by itself, and layouts are logged one at a time (kept)** | Just before the log, the leader checks that the members and that layout are as they were, and names the present revision. It costs a log entry for each, and one pulse follows the last. |

Three things then still followed the number of dictionaries, or held a rescue up:

| Found in the simulator | Before | Change |
|---|---|---|
| Each dictionary's repair asked the dead holders first, and waited 5 s for each. A killed process refuses at once, so only a dead machine shows this. | 52 s for 31 dictionaries | The pulse lists the failing nodes, and they are asked last. That brought it under 20 s. |
| A change of holders waits for running loads, and a load on a hung disk looks busy. | Up to 10 s more | A rescue doesn't wait. |
| A node received 16 replicas a round, however small. | Not measured alone | All rescues begin at once, and other lost replicas up to a million strings. |

## Figures

Five nodes of 512 MB on four cores, one dictionary of 256 shards and 50,000 strings, default timings, and no cache of classes. Full and dead disks are ext4 images, filled or shut down under the node.
The time runs from the fault until a load of 50,000 new strings has committed. After each such load, all 100,000 codes were encoded, decoded and checked.

**The cores were shared with other work, and the host took about half of their time.** A load with no fault took 9 s in one of these runs. So the times after the change are upper bounds from one run each, and don't show whether 15 s is met.

| Fault | Before | After |
|---|---|---|
| Two disks fill | No load in 150 s (three runs) | 24.7 s; `status` was ready at 21.8 |
| Two disks die | No load in 150 s (two runs) | 22.7 s; seen at 3.3, and ready at 19.6 |
| Two neighbours are killed | 125.6 and 129.1 s | Not measured |
| The same, with 200 dictionaries of 1,000 strings | 195 had no majority after 300 s (one run) | Not measured |
| Two nodes of three may write no file over 1 MB | `status` listed nothing (two runs) | Not measured. `WriteTrialTest` has the case. |

Those two runs showed a wrong guess. Copying for a move works a quarter of the time while a load is open, and the loads that wait for a rescue are open. A shard with no majority is now copied at full speed. What that gains was not measured.

### Measured again

With a shard that lacks its majority copied at full speed, on four cores of a busy machine, and one run each. The images are as above. The other rows are `bin/bench outage --nodes 5 --scale 0.0005 --node-memory 1g`, which checks every code.

| Fault | Seen | Every shard has a majority | Every dictionary has taken a load |
|---|---|---|---|
| Two images fill; are shut down (codes not checked) | | | 14 s; 13 s |
| Two nodes lose their `data/` | 1.0 s | 12.0 s | 12.4 s |
| Two neighbours are killed | 0.4 s | 10.8 s | 11.2 s |
| The same with 200 dictionaries of 256 shards | 0.3 s | 45.7 s | 64.9 s |
| Again on later code, under a profiler | 0.2 s | 32.7 s | 48.3 s |
| With d22d7d03 | 0.2 s | 29.9 s | 49.2 s |

So 200 dictionaries miss 20 s, and not for the copying, which had under 1% of the samples with 100. Each new layout brings a pulse and makes every dictionary active, and each pulse has a node sweep all active ones and look for merges in them.
That was nearly a third of the surviving nodes' samples over the whole run, and the collector a fifth. d22d7d03 made a sweep cheaper, gained nothing beyond the noise, and was taken back. The cure was to visit only the dictionaries that have changed.

### Work that follows changes

The same `outage` with 200 dictionaries, on four cores of a busy machine. Each step is one run, under a profiler, so differences of 3 s are noise: the second row's code also gave 27.4 and 38.4.

| Change | Every shard has a majority | Every dictionary has taken a load |
|---|---|---|
| Before | 38.7 s | 56.1 s |
| A new topology wakes only the dictionaries whose layout differs. A load no longer wakes all, as it did through the catalog's one count of attempts. Visits after a change [thin out](idle-cost.md#rounds) | 21.5 | 34.6 |
| No visits for a load that has ended, a loop in place of nested streams over slabs, [a quicker codec](suite.md#a-cheaper-seed), and `MinHeapFreeRatio=65` | 19.2 | 30.5 |
| Four small dictionaries are repaired at once, and `status` costs less | 19.6 | 27.1 |
| **The same with the usual heap and no profiler, three runs** | 18.3, 18.1, 18.5 | 28.3, 29.7, 27.5 |

Ten seconds are the wait before a rescue. In one traced run the rescue took 6 s, and for 5.3 of them the leader was logging its 400 layouts, one at a time. A command with many layouts is the next step, and 1,000 dictionaries would need it.
The last 10 s are the 200 loads themselves, which fill the cores. Their first loads, with every node up but cold, took 18 to 20 s.

With 200 dictionaries a node of 1 GB has 170 MB of live heap, so the collector marks without a pause, for a fifth of the samples. The larger free ratio halved that. It was not kept, since it would raise every node's resident memory for a gain within the noise.

| Three runs each, every code checked | From the fault to a committed load |
|---|---|
| Two neighbours are killed, one dictionary | 11.0, 11.3, 10.9 s |
| Two nodes lose their `data/` | 11.8, 12.2, 12.3 |
| Two ext4 images are shut down | 12.0, 13.2, 13.0 |
| Two fill | 12.6, 13.7, 12.2 |

A load that meets two full disks is refused at once, so it was run again until it committed. In the other cases it waits.


In simulated time, which doesn't depend on the machine, `FailedNodesTest` requires a load within 15 s of two disks filling or dying, or of the leader dying with its neighbour, and within 40 s of two disks hanging.
`ManyDictionariesTest` requires 31 dictionaries to have their majorities back within 20 s.

## What is left

- A leader whose own disk hangs is the log's concern, not this one's.
- A rescue copies to the two to four nodes beside the dead ones, from as few. Copying from many to many would be quicker for large shards.
- Only `data/` is watched. A dead `catalog/` on another device shows in `status`, and moves nothing: its replicas are sound, and its vote moves by `drain`, as that of any failed voter (`SignalsTest`).

## The rules for room, in full

Strings never take the last of a disk, so that the catalog can still admit nodes and move shards. They leave twice the size of `catalog/`, plus a thousandth of the disk (1 to 64 MiB). That does not count as free.
A node that is down, or whose disk is full or fails, is given no new replicas while enough others can take them. *Full* means less free than 1 MiB, or than a sixteenth of what the node stores.
Once a load has not fitted on a full node, `status` names it and counts its replicas out, until it has room or another load fits.
Replicas that move to a node leave that much free for loads, and otherwise wait. A disk that had under twice as much gives them half of it, but keeps a quarter of that limit.
A node keeps a shard that has left it until a holder has read that shard from its own disk. It then rewrites the files without it: a full node, as soon as that frees 1% of a file. If it has no room for that, or for a repair beside a ruined file, it deletes the file first and fetches the strings again.
It does so only once a majority of each shard's replicas (of two, the other one) have been verified on other nodes. A sound file goes this way only if that frees over 256 KiB, and with 3 replicas or more.
With fewer, its shards move to other nodes and back, if those have room for all of them.
A full node counts as out only while the others have room for all of its replicas, since it would otherwise fill them too. One that was full, or is empty, gets its share back
once its disk could take a quarter more than the average node stores, or is nearly as large as the others'.
