# Joined loads

## The problem

Commits of one dictionary go one at a time, and each costs tens of core-milliseconds. 64 callers with 1,000 rows each got no more through than one did, and waited seconds.

## The design

`Assigner` has two stages, and each takes whatever came while it was busy. The first looks rows up in the latest version, and answers the calls that have no new value, so those add no version. The second loads the rest.

**Each call is judged alone.** A shared load could hide one caller's invalid rows among the others' good ones, or its wrong column among their known ids.

| Option | Verdict |
|---|---|
| Send the leader a tally for each call | It can only refuse the whole load, since the strings are staged by then. Not built. |
| Refuse in the client | The verdict depends on how many rows are new, which only the commit knows. |
| **Screen in the client with the leader's own `Ruling`, for none new and for all new. A doubtful call gets its own load.** | Chosen. Every refusal is the leader's, with that call's own row numbers. |

Calls that pass alone can still clash, as with two spellings or the limit on new strings. That load is run again in halves.

In the gateway a call trades its turn for room by its bytes once it has been read. With eight turns, only eight calls could have been joined.

## Each change's gain

`bin/bench joined-loads --scale 0.02 --seconds 5`, with three nodes and the callers on four cores of a busy machine. The last four rows ran in turns.

| | Thousand rows a second | p99, ms |
|---|---|---|
| A load for each call | 15, 17 | 4,664, 3,892 |
| Joined | 399, 317, 386 | 283, 380, 311 |
| Looking up 16 rows of a call before the rest | 443, 371, 474 | 431, 280, 240 |
| Waiting up to a quarter of a load's time for its callers to return | 373, 272, 378 | 237, 546, 255 |
| **Both** | 544, 633, 649 | 277, 246, 217 |

The first stage was 27% of the nodes' samples, and looked up what the load then looked up again. Callers in a loop fell into two halves that took turns. Waiting for them gained nothing alone, probably because the full lookup took longer than the wait.

On a quiet 32-core EPYC, with `--scale 0.1` (30 million strings), in turns:

| | Thousand rows a second | p99, ms |
|---|---|---|
| A load for each call | 63, 65, 67 | 1,155, 1,031, 1,022 |
| Joined in the client | 651, 738, 548 | 168, 177, 199 |
| Joined by a gateway, as JSON | 558, 479, 606 | 179, 291, 182 |

The aim was 540 and 250. Eight times the cores gained little on five times the dictionary, since one load runs at a time. Two in flight would be the next thing to try.

## Following a name

A `Dictionary` used to fail once its name had gone to another. Now it opens the name again, from the leader, and the mark of each answer tells whose codes it has. A version's number doesn't, so `at(version)` never follows, and `at(mark)` does.
Commands, workers and Spark compare identities between calls, so they use `fixed()`.

## Since then

This code is now `SharedLoads`, and mostly runs on a node, for all clients at once: see [streams](streams.md).
