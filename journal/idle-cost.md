# Quiet dictionaries

**Problem.** At each pulse a node walked every shard of every dictionary: sweeping (34% of the samples with 300 dictionaries), looking for unchecked slabs (14%), merges, indexes and its
stock (7% each). The leader planned every dictionary's moves twice a second (4%).

**Options.** A dirty flag in each part of storage would be exact, but a forgotten one would leave a repair undone for ever, and several duties are set off by time alone. So a dictionary
counts as active for 30 s after a request, a change in the catalog, damage or unfinished work, and the quiet ones are visited in turn, within 5 minutes (`Activity`). Up to four are always visited.

Core-seconds an hour for each of three nodes, with dictionaries of 256 shards. Single samples of 15 to 20 s on a busy machine:

| Dictionaries | Before | After |
|---|---|---|
| 1 | 239, 149, 164 (10 s after the start) | unchanged by design; not measured |
| 300 | 1,217, 1,174, 1,366 | 247, 124, 121 |

**Cost.** A quiet dictionary's vanished file is noticed in its turn, and not within a second.

## Resting

After 30 s with no change the log's heartbeats stretch from 0.1 s to 1.5. The leader sends a whole pulse every two minutes, and an empty one (`SamePulse`) every 8 s. Nodes only look for vanished files.
There is no lease: a voter that gets a caller's request wakes the others, and from then on the usual timeouts run. Only timeouts depend on the rest.

Core-seconds an hour, from one sample of 4 minutes each, on a crowded machine, with TLS. The worker is a local one. Each began 1 to 2 minutes after the last load.

| Voters are called every | Dictionaries | Three voters | With the worker (target 30) | A fourth node (target 4) |
|---|---|---|---|---|
| 0.8 s | 1 | 31, 20, 19 | 73 | 7.5 |
| 3 s | 1 | 11, 7, 8; 11, 10, 7 | 26; 28 | 5.1; 8.9 |
| 3 s, before nodes looked for files at rest | 1,000, of 16 shards | 21, 13, 13 | 47 | 8.9 |
| **1.5 s** | 1 | 13, 8, 8 | 30 | 5.5 |

**Why not 3 s.** An only voter listens at its start, in case its disk is old and the cluster has grown, so it must outwait a resting leader. With a start of 4.2 s, a node that
restarted every 3 s never got to mend its files, and the simulator failed. A cluster that recorded that it never had an only voter could rest for longer.

**A wrong guess.** Nodes at first did nothing between whole pulses. Dictionaries' turns go by the clock, so some were never looked at. 

## Rounds

"Active for 30 s" meant 120 visits by each duty for one change. Now each duty has its own `Rounds`, which visits a dictionary in the next round after a change, and after 1, 2, 4, 8, 16 and 32 s.
A duty that finds work notes a change. Turns are counted by the duty and not by the clock, so one that sleeps skips nobody. [The gain](failed-disks.md#work-that-follows-changes) shows when many dictionaries change at once.

## The last wake-ups

On this virtual machine a thread that wakes and does nothing costs 45 µs, which is 0.16 core-seconds an hour if it does so each second. These are a fourth node's threads, from the kernel's counts over 2 minutes:

| Core-seconds an hour | Before | After | Change |
|---|---|---|---|
| The collector's refinement | 1.58, and 2.7 to 3.5 on voters | 0 | Turned off. Its cost to a load was not measured |
| The node's own tasks | 1.95 | 1.34 | Two that looked each second for a sign of being made a voter now wait for one, or for 3 s |
| The network | 0.66 | 0.65 | |
| All | 5.7 | 3.3 | |

`bin/bench idle --nodes 4 --tls --scale 0.0005 --node-memory 4g`, with dictionaries of 256 shards, on cores that had other work. Each row is three samples of 2 minutes from one cluster:

| Dictionaries | The leader | The other voters | A fourth node | The worker |
|---|---|---|---|---|
| 1 | 11.4, 9.6, 10.5 | 5.7 to 7.5 | 3.3, 3.0, 2.7 | 3.6, 3.0, 1.2 |
| 1,000, from a minute after their loads | 22.2, 23.7, 19.2 | 10.2 to 12.0, and once 39 | 4.2, 3.6, 4.2 | 3.6, 3.0, 2.1 |
| 1,000, with moves planned once a minute at rest, not every 8 s | 18.9, 15.6, 19.5 | 10.2 to 14.4, and once 28.8 | 4.5, 3.6, 4.8 | 3.6, 2.4, 1.8 |

By the medians, 1,000 dictionaries now cost a voter 1.8 times as much as one, and another node 1.5 times. Both high samples were a cluster's first, and their cause was not found.

**Left.** A worker with a root adds its own heartbeats to the leader's cost.
