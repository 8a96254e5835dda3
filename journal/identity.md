# A node's identity

**Problem.** Placement names nodes by id, and a node deletes whatever is not placed on its id. In the first release the leader answered
a `Join` with whichever member had the address once its `Admit` was applied, and the node believed it. Reading the code for late messages
suggested the fault, and real processes showed it. With 7 nodes, a proxy held back one folder's Joins and let them go beside those of the
next folder at that address. On the ninth try the two `Admit`s shared a batch, folder 3 became node 6, and deleted all that it had. One
node was down and one more disk was lost, and 2 of 14 shards were gone. Random faults had never found this: the simulator's longest delay
was 8 s, and a late Join was cured by the next one before it could meet another.

Two more faults have the same root, that the leader took a Join's word for who is where. Two processes on copies of one folder took the
id from each other every 10 s, with `status` clean. And a repeat of a node's first Join, which has no id, ended its drain.

## What keeps the data

A folder that has an id never takes another, whatever the reply says (`Membership`). That one line is what prevents the loss. The rest
keeps late and doubled Joins from disturbing the cluster.

## Telling a live Join from a late one, and a move from a copy

None of these was timed, since a Join that changes something is rare.

| Option | |
|---|---|
| Count starts in the folder, and refuse a lower count than the catalog's | A sync and a log entry at every start, where an unchanged node then needed neither. (It has since come to need the entry.) An old disk must be let in, so a low count can't be refused. And a copy of a running node has the same count. |
| A random id for each folder, beside the member's | A copy has that too. It would tell a replaced disk from its predecessor, which nothing here needs: both catch up before they answer. |
| The Join names the revision that its sender last saw | A thousand nodes that start together would void each other's Joins. |
| Refuse while the member answers pulses | A holder that is starting answers none, and a node restarted under another spelling of its address would be its own rival. |
| Ask the addresses who is there now (`Identify`) | No stored state, and one more call only when something is to change. Chosen. |

So the leader asks the Join's address whether that is still its request, and the member's old address whether the member is still there.
If it is, the asker is refused with the other's address, and its process exits. If nothing answers, the move waits until pulses have
failed too, so that one slow answer doesn't cost a node its place. A node that was cut off while a copy took its place is refused in its
turn, when it next joins. The copy is then an old disk, which the cluster already survives.

The asking left a gap, since the `Admit` itself can stall on its way to the log. It now carries the members that had the id or the address
when the leader asked, and does nothing if they have changed. The whole revision would have been simpler, but has the third option's fault.

A voter's copy is judged twice, by the log for its vote and by the leader for its id. At first a voter that found its twin only stopped voting.
Once the simulator copied voters, 2 seeds in 500 gave the vote to one copy and the id to the other: one exited, and the other could never
vote again. Either refusal now ends the whole node. That in turn showed, in 2 seeds of 4,000, that two copies of a former voter each gave way to the other. With no vote at stake, the log now leaves them to the leader.

A refused node could have kept trying, so that a planned move needs no second start. But a forgotten copy would then take over silently at
the original's next restart. Under systemd it still could, until it was given a status that the unit does not retry ([voters.md](voters.md), which also ends the
contest between a voter's copies).

## A process that outlives its place

The table says that nothing needs to tell a replaced disk from its predecessor. That assumed that one address leads to one process. [With names it need not](bugs/replaced-process-counts-as-a-replica.md), since connections outlive a name's move.

| Option | |
|---|---|
| Requests name the folder's ticket | A replacement that starts on a snapshot has the same. |
| A node that has missed pulses joins again before it answers | It rests on a clock, and the leader still can't tell the two apart. |
| Look names up again, and close connections to old addresses | The same, and it leaves a window. |
| **Each start is logged, with a random name for its process** | Chosen. It costs a log entry and a new topology at each start. |

A request has its sender's revision, and a node catches up with that before it stages, rebases or proves anything. So the old process learns that another has its place before it can be counted, and no request needs a new field.
It then joins again, and names an entry from after its own admission. If the leader's log has that, the other came later, and the old one exits. If not, the catalog has lost its admission in a restore, and admits it afresh.

## Draining

`Mover` finished any move whose copy was complete, even to a node that had been drained since. `status` counts only held replicas, so it
showed the documented sign to stop the node, and the replicas arrived afterwards. Moves to a draining member no longer count as copied.
The filter first sat before the wait for the commit turn, where a drain could slip in behind it. It now reads the same topology whose
revision the `Place` names. Having `Drain` call the moves off in the catalog was neater, but would change what old logs replay to.
`Create` had the same race, and now does nothing if it names a draining member.

## What is left

- An empty folder at a member's address becomes that member. If the member's real folder starts elsewhere afterwards, it is the one
  that is refused. It keeps its files, and the message says how to give it its place back.
- A folder that had lost its `identity` went by its address too, and could delete its replicas. [voters.md](voters.md) has the cure.

## The rules in full

A node's identity is its folder's, and never changes. An empty folder gets that of the node that last had its address, or else a new one.
Of two folders with one identity, the one that is running keeps its place. The other names the first, keeps its files, and exits with status 2.
But a node that was started empty gives way to a folder with the only copy of some shards, if it has no only copy of its own and the other nodes are up and whole.
Have your supervisor leave it at that, as the systemd unit does, or it takes the first one's place at its next restart.
A folder that has strings but has lost both [records of its identity](../docs/storage-format.md#a-nodes-folder) also gets that of the node that last had its address, unless its shards suit another node better. Then, or at a new address, it is refused, and keeps its files.
