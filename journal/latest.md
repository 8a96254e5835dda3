# "Latest" after a restore

## The problem

A catalog that has gone back in time can't know it. Only a node's witness file, its pack files, or a client's memory can tell. Three ways
round that evidence were found with real processes.

1. **Just after a start, "latest" was the old version**, with every `catalog/` restored and every `data/` intact. A new leader waited for one round
   of pulses. But a node refused pulses until it had joined, no node can join before there is a leader, and a refusal counted as the node's chance to speak.
   So after a full restart the round was over before anyone had been heard.
2. **`encode`, `export` and `versions` ignored the state folder.** Only a load's Begin carried what it remembered. `encode --missing null` gave
   nulls for confirmed strings, with status 0.
3. **A client that outlived a restore kept its placement,** since it took only a higher revision. If it knew of later moves, it could never load again.

## Hearing the nodes

| Option | Evidence on one node of five | A dead leader, in a cluster that is running | A node that stays down at a start |
|---|---|---|---|
| One round of pulses, as before | Missed | No wait | No wait |
| Wait up to 5 s for most members (a prototype) | Missed, if the other four are quicker | No wait | No wait |
| Wait up to 5 s for all, as `create` and `resume` do | Heard, if it joins in time | 5 s more for every load and "latest" | 5 s |
| **Nodes answer before they join, and the wait for all depends on how they are found** | Heard if it runs, or starts within 5 s | No wait | 5 s |

The second and third rows are reasoned, not run. The first and last are the planted and the sound runs of `LatestTest`.

The leader needs to tell an election from a start. Its own node's state won't do: its own Join races with its first pulse. So it goes by each node's *first*
answer. A node opens its replicas when a leader's pulse tells it to, so one that has them open when this leader first asks has served under another. If
most have, silent nodes are taken for dead after half a second, as before. `RollCall` holds that rule.

We first meant to make only "latest" wait, since a replica that has seen a later version refuses a rebase. That guard needs a majority of some shard to
remember. With the evidence on one node, the planted run committed a second version 2. Commits now wait for the same thing.

**What is left.** A node that starts over 5 s late is heard only then. So is one that is frozen while most of the others have kept running.

## The client's memory

"Latest" now reads the state folder first, as Begin does. It must be read *before* the catalog is asked, or another program's newer commit would look lost.

There was a file for each dictionary and address, read at Begin, at its answer and at the commit: 15 reads for a load with five addresses. Now there is one for each
dictionary, with a line for each address, and a load reads it twice. A file for each *cluster id* would be simpler still, but a cluster gets a new
id when it moves, and a copy from before a move may be restored. The price of one file is that two programs which use different addresses can overwrite each other's
line with the one before it. That forgets a version, and never invents one.

Files lapse after 400 days, and are removed when the next new dictionary is first written down. Removing a file when its name gets another identity was rejected: that is
just what a lost dictionary looks like. The fault check, the benchmarks and the training run for quick starts had all been leaving files in the user's folder.

## The placement

Taking a lower revision is not enough. A restored cluster passes the same numbers again with other content, and in the simulator a client then
struck a node at an address that the cluster had never had. Refetching after every election would cure both, at the price of a fetch by every writer
just when the leader is busiest. So the leader names an `Edition`: the revision, and a digest of the holders and addresses. A client that is told a higher one
fetches from any voter or relay, as before. If it is told any other that is not its own, it asks the leader, which answers after a barrier, and takes that whatever its
revision. The word may merely have been old, which costs one fetch.

An idle client had a related fault. It asked only the leader whether shards had moved, so with no leader it lost its pinned reads. It now falls back on any voter that has a
later revision: a gateway's first read took 2.9 s, two of them spent waiting for a leader. Letting any voter answer in the first place would save those, but a voter that lags would
then hide a move for as long as the client preferred it.
