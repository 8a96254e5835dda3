# Streams

## The problem

The hour's rows as a stream are 23,000 a second, and a Flink job has a hundred subtasks, each with a client of its own. Calls were [joined](joined-loads.md) only within one client, so the cluster got a hundred small loads at once, at 81 core-ms each.
The median call took 7 s, and 27% of the rows got through.

## The design

Clients send whole calls to one node, which runs the client library's own joining code as an ordinary writer. The commit protocol is unchanged, so its promises and its model stand.

| Option | Verdict |
|---|---|
| Commit all staged loads in one turn | Lost. Spread over ten dictionaries, with ten turns, 100 clients still reached only 44% of the rate, since each call is still a load. It also makes 100 versions a second. |
| Send the joiner only the misses | The checks for invalid rows and wrong columns need a call's known rows too. |
| Overlap the joiner's loads behind the witness | In a trial it gained nothing up to 67 ms a request. Not built. |
| **One joiner, one load at a time, paced** | Chosen. In the trial, four loads a second took 0.8 cores, and loads back to back 2.5. |

### The joiner hands back what it can't decide

The joiner asks the cluster as a node. The first plan was to check each caller's rights there, and to pass on each kind of failure. One rule replaced that: the joiner acts as a writer that may not decode, and whatever such a writer is denied goes back
to the client, which loads it itself. So do a name that has moved, a history that may be lost, and a call that the screening finds suspect. The client's own load then gets the exact refusal, under its own credential.

Handing back calls that are only **slow** was rejected. After any stall a hundred clients would each begin a load, which would slow the joiner's loads and so keep the stall going.

### The pace tunes itself

A fixed pace of 250 ms would have given a caller in a loop four calls a second, where it had thirty. After a load the joiner waits for as many calls as it has just answered, but only until the pace is up.
Callers in a loop are all back at once. A steady stream adds to each batch the calls that came during the load, so its batches grow until the pace holds them.

### Known values

The trial sent all calls straight into a load while a stream was adding strings, since "latest" waits for the witness. That would have made known values wait for loads, even with the witness down.
So lookups read the last load's own version, and only calls that are known there go on to ask for the latest.

### Traps

- A waiting request counted in the port's budget for requests, which the joiner's own offers need. Enough waiting calls would have blocked their own load. They now move to a budget of their own.
- Rows go only to a node that has just answered. Otherwise every call during an outage would end as `OUTCOME_UNKNOWN`, since a client can't tell a refused connection from a lost answer.
- The joiner's load runs under its caller's timeout, rounded down to a power of two. With one fixed timeout, an impatient caller would never hear why loads wait.
- A copy of a request that the network itself made can commit after its original was refused. TCP makes none, so nothing guards against it, and the simulator excuses such callers.

## Years of versions

Four versions a second are 126 million a year. Two things grew with them on the heap.

| What grew | A year | Now |
|---|---|---|
| The first span of each group of 64, for each slab, in two copies: a byte for each segment | 32 GB at 256 shards on three nodes | The groups are the leaves of a tree in the slab's pages. Its root has at most 128 children, so a slab keeps at most 8 KB. |
| A hash of each load id, in the catalog and in every snapshot. Each `Begin` also searched every sealed file's list. | 500 MB, and 157,000 searches a load | An id that the library chooses names a version just before its own, and is looked for in the next 1,024. Only other ids are listed. |

Leaving a stream's ids out of the index altogether was the first idea, since nobody reruns them. But a joiner that is paused past a seal asks for its own load by its id, and would have been told for certain that it had not committed.

Still growing: about 100 bytes for each sealed file, which has some 800 of a stream's versions; 4 bytes for each id that a user chose; and the records on disk, which are not thinned.

## Upkeep after each commit

At 4,096 shards a quarter of the nodes' samples walked every slab after each commit: to sweep (11%), to choose a merge (7%), and to see whether each chain was sound and checked (8%).

- A fixed limit of once a second would have slowed the clean-up of small dictionaries for no gain. `Thrift` lets each of the first two rest a hundred times as long as it took, up to a second. They fell to 3.2% and 3.5%.
- A chain that grows by a link now keeps what was known of its other links.
