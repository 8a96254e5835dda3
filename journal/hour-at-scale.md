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

## The slow machines

In the ten real hours at 764a676c, the same five or six machines were last each time. Their workers used about 1.6 times the median's processor time, but their nodes 2.5 times. So slowness probably made more of itself.
The [grid](shuffle.md) gives three ways for that. None of these changes was timed on real machines by itself.

| What the grid did | Now |
|---|---|
| Every byte travelled twice, and each slow machine was a relay between 16 writers and 16 nodes | Writers that keep their connections reach up to 512 nodes directly. The grid had won only because a new process pays 5 ms for each peer |
| A relay gave up on a late node after 250 ms. All writers then connected to it, and sent everything again | The relay probes it, and waits while it answers |
| A first load is too large for the grid, so the first hour met its code and connections cold | Both take one path |

**Strikes in a cold first load** were reproduced with 250 new writers against 4 nodes: three loads of four had some. Each node that was called silent had never yet been heard from, so the probe was
presumably behind handshakes. The others had "lost" a request that was still unread. Writers now connect while they read their rows. If most connections are new, for 30 s they allow four times the pause, and
15 s for a request to arrive. Then none of four loads had a strike. A node that is frozen during such a load costs up to 5 s.

The leader, relays, votes and probes now [run before a node's own searches](read-path.md#priorities).

## What is left of a node's hour

With mixed ids, 250 direct writers and a machine's full share, hours 4 to 10 cost a node 0.7 to 1.0 core-seconds on crowded cores, at fa284aab. The goal leaves about 0.28.

| Part | Share of samples |
|---|---|
| Searching | 17% |
| Opening 4,000 pieces, merging them, and keeping their misses | 12% |
| Staging and copying | 10% |
| Merges and index files afterwards | 10% |
| 500 calls: TLS, sockets, decoding and waking | 15% |
| Compilers | 18% |
| The collector, for 170 to 300 MB | 6% |

So the first four alone exceed the goal, and no one of them is large. A mixed id is unpacked for its search, its merge and its check, and its stored twin too, since each writer learns its own shapes.

| Tried | Result |
|---|---|
| No tables for each shape when unpacking; few misses keep their piece's shapes | Those were 27% of the bytes allocated. With all other changes of that day, 1.06, 1.11 and 0.88 core-seconds, against 1.11, 0.97 and 1.10: within the noise |
| Always unpacking one string at a time | 58 ns against 66 for 60 strings, but 40 against 31 for 8,192. Kept only for few |
| Nodes of one cluster, hours 2 to 10: G1; the parallel collector; the serial one; G1 with vectors from the start | 7.0; 6.9; 6.8; 8.1 core-seconds. Nothing changed |

## Next

1. One table of shapes for a dictionary, so that mixed ids stay packed from the writer to the disk.
2. The slow machines are known from the hour before. A load could pass over their nodes from its start, while the stand-ins have those shards in memory.
3. A crew does not use the grid or connect early, since a contribution doesn't know how many there are.
4. No test has a relay with a node that is slow but alive, beyond the simulator's seeds.
