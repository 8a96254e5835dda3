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

**Left.** The target of 30 for three nodes needs the voters' heartbeats (100 ms), pulses (250 ms) and a dozen polling loops to stretch together, and elections to start on a caller's demand.
None of that is built. Pulses and their answers still list every dictionary, which is a quarter of what remains. While any node is down or full, the leader plans for all dictionaries.
