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
