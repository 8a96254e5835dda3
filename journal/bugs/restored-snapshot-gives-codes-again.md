# Restores that left no trace

**Found by** an independent tester (a model), reading the code. Cases: `restored-snapshot-gives-codes-again`, `given-up-voters-undo-a-resume`.

**How it showed.** Most voters go back to a snapshot of the device, or to their own old folders, and no running node remembers more. Or the voters that a `resume` went on without return as a majority, while nothing that knows of it runs. Confirmed codes are given again.

**Cause.** Every byte and every time that the running nodes can read is as it once really was, at a restart that had to need no operator.

**Fix.** [An outside witness](../witness.md). From the cluster's own disks none is possible without waiting for an operator at every full restart. Waiting for every node would only help where some node was not restored, and would make a restart with one dead node need a command. A node or client that remembers more stops loads when it is heard, and marks keep the two histories apart.

**Voters that a `resume` went on without.** A `resume` is for when they can't be reached, so it writes nothing on their disks. When a majority of them return, they have the bytes that they had before the outage.
Their gate asks every other voter of their roster. One that has the resumed log shows the fork, and a silent one holds the gate shut. So the `resume` is undone only if each voter that knew of it is emptied, restored
or given up, and no running node has its milestone or a later version. The returning voters then get just the answers that they would get had those disks been lost and no `resume` been run, and in that case they hold every
version and must go on. An old copy of the survivor's log does show as a copy, but so it would after a harmless restore of one voter in a full stop.

**Test.** `RestoredDisksTest`, where each story stops loads with a witness and loses a version with none. Each has a twin in which nothing is lost, the running nodes read and hear the same, and they must go on:

| Story | Its twin |
|---|---|
| Every folder is restored | A power cut at the time of the snapshot |
| Most of an earlier roster is restored | A power cut before the drains, after which a spare node is slow to start |
| The only other holder is given up while a disk is old | That holder died at the time of the snapshot, and is given up |
| A former only voter is restored with its one seed, and cut off | It restarted before the cluster grew |
| The same, while its seeds are empty | It restarted with more seeds, in order to grow |
| Voters return beside an old or an empty disk | That one voter was restored or emptied in a full stop, and no `resume` was run |

**Cost.** A small write for each commit, and loads wait while the witness is down.
