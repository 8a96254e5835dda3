# Telling a busy node from a dead one

These rules were replaced: see [moving-work.md](moving-work.md).

## The problem

A strike moves a node's shards to other replicas, and every writer of the load sends those pieces again. Writers gave one when a call
had taken four times what the other nodes took, and at least 300 ms plus 10 µs a string. That struck healthy nodes in 7 of 8 hours on
32 machines, and 3 to 74 of them in every hour on 250 ([scale-out.md](scale-out.md)). Beyond memory, a false strike nearly doubled the
reads ([beyond-memory.md](beyond-memory.md)).

Latency measures a node's queue and not the node. Requests pile up wherever it is slightly slower, so the fastest node has no queue, and
the comparison always finds a culprit.

## Options

| Option | Result |
|---|---|
| Compare with the slowest of the others | Two of five capped hours still had a strike |
| The same number of requests in flight for each node (kept) | Fewer, but no help with many writers |
| 3 s more patience for everyone | No strikes at 32 or 250 machines, but a frozen node would then cost more than the 3 s allowed |
| Ask the leader, which pulses every node | Not built. Its news is up to a second old, it says nothing of speed, and it may be the frozen one |
| Probe the late node and those that would take its work (**kept**) | No strike in 81 hours on 4 and 32 machines of 2 cores |

## What a writer does

When a call is a quarter as old as the writer's patience, it probes all holders of the shard. A probe passes every queue. Its answer
says whether the node is doing lookups, and its *pace*: the core time that they have lately taken for each byte. Time in a queue doesn't
count, so a node with much to do keeps its pace.

| The node | Is given up |
|---|---|
| Refuses connections, or answers with a failure | At once |
| Is silent while the others answer | After the patience |
| Is four times as late as the others, at a third of their pace | When the writer has waited for it that long, in any number of calls |
| Has nothing to do, so the request is lost or the link is slow | After three times the patience, if it is four times as late |
| Is working at the usual pace | After 15 s, if it is four times as late |

Silence is measured by the others' answers to later probes, and not by the clock, so a writer that was itself paused blames no one.

A load's patience is 0.85 s at 3 nodes, 2 s at 32 and 3 s at 250. The longest innocent pause grows with the number of nodes, and so does
the cost of a strike. A pinned read is cheap to ask again, and waits 300 ms. `load --json` counts the strikes.

`bin/bench faults --fault frozen,slow --at 0.5` on the EPYC, at 514ec82, with an hour of 3.28 s, one run of each: a frozen leader added
0.40 s and another frozen node 0.14 s; a slow leader 0.90 s and another slow node 1.40 s. Each had one strike, and no healthy hour had any.

## Wrong guesses

- The first version judged a slow node only when one call was older than the patience. A node frozen nine tenths of the time answered
  each call within that, and was never struck.
- A restarted node was still struck in the first capped hour, at a fifth of the others' pace. The rule was right, and the node was slow:
  a bug had it making random reads for the writer's rehearsal ([beyond-memory.md](beyond-memory.md)).
- First loads on real machines still had a strike, which took their last phase from 2 s to 9. Patience had no part in the one cause that
  we found by reading the code. A load commits once a majority has synced it. A server that was still copying its neighbours' segments
  refused to give codes after 500 ms, and writers then looked up all of its strings again. It now gives them from the segment that it
  built, once that matches the catalog's digest.

## What is left

A node that stops for longer than the patience can't be told from a frozen one. On an overloaded machine we saw collections of 1 to
2 s, and strikes for them. On 250 machines, 3 of 25 healthy hours still had a strike, which cost 2.4 s each, and the first load of
3 billion strings had 11. Their causes were not traced, and nothing records which rule gave a strike.
