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

**A wrong guess.** Nodes at first did nothing between whole pulses. Dictionaries' turns go by the clock, so some were never looked at. Other duties of a quiet dictionary still get only the turn in which a whole pulse falls.

**Left.** The collector's refinement thread takes 1 to 5 of each figure, and the compilers 1 to 2. A worker with a root adds its own heartbeats to the leader's cost.
