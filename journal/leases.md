# Leases on decodes and names

## The problem

A pinned read needs no leader, so [a node that heard nothing](bugs/node-that-hears-nothing.md) decoded erased values and resolved old names for as long as it was cut off.
The client asked the leader for the last erasure every 4.5 s, but took silence for "none". That page had concluded that no fix could keep pinned reads while most voters are down.
That was wrong: the witness is a second source, and only losing both at once has to stop reads.

## Options

| | Verdict |
|---|---|
| Pulses renew the lease | Unsafe. A paused node wakes, and reads an old pulse from its socket. Only a time taken *before the node asks* bounds the age of an answer. |
| Every node reads the witness | Reads would stop with the witness, and a thousand nodes would poll S3. |
| One lease for all dictionaries | Its answer grows with them: about 160 KB for 4,096, by arithmetic. |
| Renewal on a timer | It would wake a resting cluster for ever. |
| **The node asks, for one dictionary, while that is in use** | Chosen. It asks the leader when 3 s of 5 are left, and also reads the witness if the leader takes over 250 ms. |

A busy node sends one request every 2 s for each dictionary that it decodes, and the leader lists the erasures at most once a second. An idle node's first decode waits for one round trip, a barrier and perhaps that listing.
A voter with no lease doesn't wait: it leaves the name to the leader, as it does for anything that it lacks. Loads need a lease only under a credential with `--dictionary`.
The client's own question is gone, and with it the wait of up to 4 s for an election before a decode.

An empty or unmounted witness lists no erasures. So a reading counts only if it has a record of the dictionary, and that record names the last list.
Nodes that don't vote at first went by every entry in the witness. A tester (a model) found that a moved cluster's old entry then kept a lost drop alive, so pulses now name the cluster's own.

## Ending a lease

After `erase`, `rename`, `drop` and `resume` the leader tells every member to end its lease. At first it waited 5 s if a member didn't answer. That was wrong both ways: a drained machine slowed those commands for good,
and [a process whose place another had taken](bugs/replaced-process-decodes-an-erased-value.md) was not waited for at all. The members don't tell who has a lease.

| Option | Verdict |
|---|---|
| Always wait 5 s | Sound, but every one of those commands would pay. |
| The record names the members, and a process that has lost its place takes no lease | A copy of a folder at the same address looks like a restart. And the record would grow with the cluster. |
| One note in the witness for each process, which the leader deletes | A leader that has been replaced could delete it late, and the next would miss the lease. |
| **The leader remembers its grants, and a process leaves a note before each reading of the witness** | Chosen. A note can be deleted by anyone who has seen it for 5 s. |

A process names itself by a random number, also in its answer to the end of a lease. The leader waits for each holder that has not answered, and for its own first 5 s, since it doesn't know what earlier leaders granted.
The costs are a write and a deletion for each reading, no lease from a witness that takes no writes, and up to 5 s for such a command just after an election.

The leader waits by having the client retry. That broke `drop` for an admin with `--dictionary`, whose retry found no name to check, so a drop is now checked by the name that it gives.

## What it costs

With most voters *and* the witness out of reach, decodes and names stop, where they used to go on. `UnwitnessedVersionTest.soDoesALoneSurvivor` had relied on that.

## Tests

`LeasesTest`, `CutOffNodeTest` and `MissedRenameTest`. The planted bugs in `ErasurePlants` have a lease never end, run from its answer, come from a leader with no majority, leave no note, and not be waited out.
