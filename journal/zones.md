# Sick links and absent zones

## The problem

With three zones, 0.6.0 stalled for under 3 s when one was lost outright. A zone that was only sick cost far more, for as long as that lasted:

| Failure | The median of small loads in 0.6.0 | Cause |
|---|---|---|
| The link between two zones is cut | 1.4 to 2.9 s in three placements of five, from 0.13 | A replica synced its one file only once every server's copies had arrived. Each load's writer found out afresh whom it could not reach. |
| A zone loses a fifth of its packets | 0.8 s | Its nodes went on serving a third of the shards. |
| A zone is 60 ms away | 0.30 s | The same |

And a zone that was away for two minutes was rebuilt on the other two, however large it was, and then copied back.

## Sick links

| Option | Verdict |
|---|---|
| Nodes report whom they can't reach, and the leader strikes a cover of the cut links | Not built. It needs a new message and a choice among nodes, and says nothing of a client's links. |
| The leader times its pulses, and strikes late nodes | Not built. A node that is busy with an hour's load answers late too, and the leader does not know a load's size when it opens. |
| A replica syncs what it has after a short wait, and the rest in a second file | Not built. Every load would pay the wait, and threads would pile up behind the cut. |
| **Each process remembers its own sick links** (`SickLinks`) | Chosen. No message changes. |

A late or failed call only raises a suspicion. Probes, which a node answers on its network thread, then decide, so a busy disk is no sick link. They go on every 100 ms until 12 in a row are prompt, or nobody has asked for 10 s.
So an hourly job never starts from an old verdict.

- A writer starts with a strike against each node that is *silent*.
- A load of up to 4,096 rows also strikes those that are *late*: two probes took over 20 ms more than twice the median call. A larger load keeps its servers, whose caches are warm.
- A replica's first pass gives up its copies from a silent server, and syncs the rest. The server and the third holder are a majority, so nobody needs a strike. If they are not, the leader asks again, and the second pass waits as long as before.
  That keeps a link that is only full from failing for ever.

Each change's own gain, in `ZonesTest`, where the usual median is 76 ms of simulated time. With all three it stays under 1.5 times that, but for [a distant node](bugs/distant-node-slows-small-loads.md).

| Left out | Failure | Median |
|---|---|---|
| The first pass's giving up | A cut between two followers | 4.6 s |
| The strike against a silent node | The writer can't reach one node | 1.0 s |
| The strike against a late node | One node is 60 ms away | 0.26 s |

## A zone that is away

| Option | Verdict |
|---|---|
| Wait for as long as the rebuilding would take | Not built. It would also put off the repair of one dead machine by hours, and a small zone would still be copied twice for a ten-minute outage. |
| Never rebuild a zone | A second failure would always stop loads until its rescue. |
| **Wait 30 times `--repair-after` if every node of a rack is down** (`AbsentRacks`) | Chosen. Whole racks fail by power or network, and come back with their disks. |

After that hour the rack is rebuilt only if the other disks would then be at most 80% full. A new leader has never heard the absent nodes' sizes, so it scales the bytes of the running nodes by the strings that each holds.
Once it has begun it doesn't look again, since copies under way would otherwise call themselves off. A shard that loses its majority meanwhile is rescued after 10 s, as before. A change of leader starts the hour again.

## A slow witness

A load begins on the head. It used to wait until the witness had that, so beside another writer it paid for the rest of that writer's round as well as its own. Now it begins at once, since no code is shown before
its own commit is witnessed, and only `Load.base()` waits. No load begins on a resume that the record lacks: [the model](fence.md) has a counterexample.

With two writers and a witness of 200 ms, the median fell from 0.356 s to 0.302 on three busy cores, one run each, with other changes to small loads in between. The earlier 0.77 s was of MinIO 2025-01-20, where a commit takes a write and then a read of the label.
Such a store can't come under 0.4 s, and was not timed again.

## All restart

On three busy cores the gap was 8.5 s, and is 6.3, one run each. The trace of the first:

| Step | Seconds | Change |
|---|---|---|
| Stopping | 1.6 | The leader spent 1.0 on seeking an heir among stopped followers. It no longer waits for those that refuse. |
| The story's pause | 2 | |
| From the JVMs' start to a leader | 1.9 | None |
| Connections to the old addresses | 2.5 | [Given up once the name has moved](names.md#an-address-that-has-fallen-silent) |

The target of 5 s is still missed, if the stopping and the pause count. From the nodes' start it takes 3.0 to 3.2 s on idle cores.

## Measured on real nodes

[Performance](../docs/performance.md#when-a-zone-fails) has the figures of `bin/faults time`. Its three runs had 45 faults, 9,762 confirmed loads and 31,209 reads, and no violation.
It plays a lost packet as a delay of 200 ms. An earlier rig had a network namespace for each node, with 2 ms between zones and real loss of packets. It ran once, on four very busy cores, before the two changes above:

| Failure | 0.6.0 | Three nodes | Six nodes, five voters |
|---|---|---|---|
| A zone is down and another voter restarts: from its being up to a load | Until `give-up` | 3.5, 3.9 s | 3.0 s; 0.5 if a majority ran on |
| One voter gets a new volume while another restarts | Until `give-up` | 3.0 s | |
| The leader's zone can't reach the witness: the longest gap | 26 s, or for good | 6.4 s | 6.7 s |
| One link is cut: the median, against the calm before it | Up to 20 times | 0.8 to 1.4 times in five placements, after a gap of 1.1 to 2.8 s | 1.0 times, after 2.2 s |
| Another zone loses a fifth of its packets | 6 times | 1.3 times the calm after it | 1.05 |
| Another zone is 60 ms away | 2.3 times | 1.05 | 1.1 |
| A witness of 200 ms, on MinIO: a small load; "latest" | 1.3 s; 0.74 | 0.77 s; 0.018, as in calm | |
| All stop, and start 2 s later at new addresses: the longest gap | 9 to 19 s | 11.7, 11.9 s | |

A replaced machine reads evenly from every node that shares its shards, but the ring makes those only four, on purpose. With `bin/bench rebuild --scale 0.4` it filled at 750, 864 and 840 MB/s, where the disk wrote 2,367, 2,632 and 2,170.
That misses half. Each byte is [read back before it counts](catching-up.md#reading-back-later), and writing with reading ran at 1,416, 1,492 and 1,035. The sources shared that disk. A time limit ended the run during its last `verify`.

The trials `zones-of-one` and `zones-of-two`, which time nothing, had 139 faults, 6,899 confirmed loads and 44,317 reads, and no violation.

Real clusters of five earlier releases were upgraded again after these changes, once each. All nodes were killed in seven first starts in a row, five of them just as a file appeared in the witness. Every code was kept, and a fence then worked.
The suite kills first starts only for formats 1 to 3 (`StoredClusterTest`).
