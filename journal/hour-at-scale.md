# The hour's fixed cost on many machines, and small loads

## The problem

On 250 machines the hour cost 1,100 core-seconds where its strings need 25, and a load of one row cost as much as one of hundreds.

Two stand-ins were used on 4 cores of a crowded machine, with TLS, warm clients and every code checked. Figures are single runs unless said, and the same run can vary by half.

- **A node's side:** 250 clients in one JVM, and 3 or 5 node processes. Each node has 16 shards and gets 332,000 rows an hour, as on 250 machines.
- **The leader's side:** 250 nodes in one JVM, and two writers.

## Where it goes

The wrong guess was rounds and messages. With 250 nodes and almost no strings, a load cost a warm node 20 to 45 ms, of a budget of 400 for its machine. On real machines rebase and commit together took 32 to 51 ms.
So `Rebase` was not folded into `Stage`. A node's hour was a third compiler, a fifth search, and about a tenth network. On the real machines the median one was done after 1.0 s, and ten whose hosts withheld half of their time set the pace.

| Change | Why | Gain by itself |
|---|---|---|
| From 8 runs on, small pieces wait until offers pause for 10 ms, or for 150 ms at most (`Offers`) | A node with time to spare searched half of the pieces alone, each through the same index pages | The search fell from 18% of a node's samples to 9% |
| A lone part names the shards that it touches (`SparseRun`) | Every shard got an empty piece, staged it and copied it. A command with a crew and no rows called every node | One row: 1 piece where there were 256. See below |
| The last silent node gets 0.85 s, or twice the others' time | At 250 nodes each writer waited 3 s | Given up after 1.15 s in `LateNodesTest`. A false strike is likelier, and costs most when the dictionary is old but cached |
| Commits share pulses | Each one made every node sweep and plan merges | Not timed alone |

## The compiler

Code that runs once for a request or a piece reaches the optimising compiler only after hours, so a node compiles during each load of its first day: 1,244 methods in ten hours, none over 3% of the time.
Runs in turn were too noisy, so the variants were different nodes of one cluster. Core-seconds of a node:

| Flags | Hours 1 to 9 | Hours 12 to 20 |
|---|---|---|
| The usual ones | 9.8 | 4.8 |
| Thresholds a thirtieth as high | 9.3 | 4.8 |
| That, with no vectors and no traps | 7.8 | 4.3 |
| **Thresholds an eighth as high, no vectors, no traps, half the inlining** | 7.3 | 4.6 |
| In another cluster: the usual ones | 9.2 | 6.1 |
| Only storage and strings are optimised, by a file of directives | 17.2 | 14.3 |
| That, with thresholds a thirtieth as high | 8.1 | 7.2 |

Nodes on one or two cores get the fourth. The same flags did nothing for a writer. Taking up vectors cost a node 2 core-seconds in hours 10 and 11.

## False strikes on overloaded cores

| Seen | Cause | Now |
|---|---|---|
| "It needs about 43.9 s more", in 3 of 25 hours with 250 nodes | Probably that the time since a node's last word counted as time without progress, even if a relay held the next | Counts end at the last word. Not run again at that size |
| 18 in the first 3 s of the real first load | Probably probes that waited behind handshakes | Silence is allowed six times the other nodes' probe time |

A slow disk was also missed: its mean pace included the time before it slowed. It is now judged by its later half too. With 250 writers starting on 4 cores, first loads still have one strike, and 1 of 46 hours had one.

## Small loads

Untouched shards still acknowledge the commit, with a count of 0. That keeps R7 and promise 5 whole, and costs one message for each node.

Loads of one row into 256 shards on three nodes, in three turns each. The first two columns are loads 401 to 600 of one client.

| | Loads a second | Nodes' core-ms a load | Loads a second from 16 clients |
|---|---|---|---|
| 97747a31 | 26, 26, 27 | 81, 78, 77 | 34, 35, 32 |
| 6619b6e0 | 29, 27, 29 | 62, 70, 67 | 42, 42, 43 |

The nodes were still compiling. After 1,000 loads, single runs cost 65 before and 38 after.

What is left of one row is spread thin: three log and witness writes, a file on each replica, and its merge. A load of 1,000 rows touches nearly all 256 shards, and pays for 200 slabs.
With 64 of them at once, sweeping and collecting 32 staged loads took a third of the time, so only 6 now stage together (12 loads a second before, 14 and 19 after, on 4 cores).

## Reads beside a load

Small reads have their own queue, and a node drops a read whose caller has given up, which is a deadline that needs no clock.

That is not enough. On 4 shared cores, `bin/bench reads --scale 0.1 --clients 40 --rate 250` had a p99 of 307 ms during loads, in both of two runs, where the target is 15. The nodes' collections paused them for 10 to 200 ms then.
It was not run on quiet cores, nor before these changes.

## Next

1. Reads: measure on quiet cores. Then try a goal for pauses, and a short scheduler slice for the network and small-read threads (`sched_setattr`, Linux 6.12). Lowering the bulk threads would not do, since the threads that they start inherit that.
2. The tail: a slow machine's node and writer are both late. Moving only its unstarted shards needs a set of shards beside the strikes, and partial answers to offers.
3. A crew does not use the grid, since a contribution doesn't know how many there are.
4. A leader whose one network thread is busy with a first load can lose the lead. It happened once on 250 machines.
