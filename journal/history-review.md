# An independent review of lost history, identity and deletion

Random faults missed every known loss in the first release, and reading found them. So the new code in `server/node`, `server/storage`,
`protocol/records` and `client/library` was read by someone who wrote none of it. The catalog's log had a review of its own.

## What was held against it

- The five promises, and "latest" never going back.
- No confirmed string is deleted. A node's id never changes, and a drain is final.
- Loads stop whenever a node, a voter's disk or a writer shows that versions may be lost. Surviving versions stay readable.
- `resume` takes no code below one that a node has seen, retires what it skips, and can be repeated.
- A read or a cache never answers from another history, and a mark tells the truth about its codes.
- No advice loses history without saying so, and following the advice ends the stop.

## Found

Each schedule is now in `LostHistoryTest`, with real nodes, and failed before its fix. All need an old copy of the catalog.

| Schedule | What happened | Fix |
|---|---|---|
| A shard moves, and the old holder deletes it. The voters get catalogs from before the move. No version is lost, so nothing closes. | **The new holder deleted the only copy**, as not its own. Putting the newest catalogs back then came too late. | A shard that leaves a node stays on its disk until a holder proves that it has it (`Departures`). |
| Nodes are added, and a load commits. The older nodes are restored, and the added ones, of which there is no copy, keep their folders. | The leader refused their Joins for ever, so **their evidence was never heard**, and nothing stopped loads. | They join under their own ids, as drained members. |
| A run gets hits from a version, and stalls. The version is lost, and a rerun commits the same id. | The first run handed out **the lost version's codes under the new history's mark**. | A run's base must be in the committed version's lineage. |
| A writer begins on a version that another committed, and fails. Every folder is restored, and it runs again. | It loaded, though it had seen the lost version. | It remembers its base too. |
| Every node restarts on catalogs that lack a dictionary, and `create` is waiting. | It made the lost name again. A node that has yet to join fails its pulse, and that counted as its chance to speak. | Under a new leader, `create` and `resume` wait up to 5 s for every member. |
| One dictionary is closed, and another takes a load. The operator puts back the newest catalogs, "which loses nothing". | The other dictionary lost its confirmed version. | The messages and pages say so. |

For the first, nodes could have witnessed each layout's epoch, as they do versions. But an old catalog's epochs rise again by its own moves, and a
`resume` of any dictionary lets its placements outrank all others. A holder's proof needs nothing of the catalog's past, and costs one
call after a move.

For the last, closing every dictionary would have made the old advice true. One dictionary's loss would then stop all loads, as in the first release.

Two more pieces of advice were reworded, since each could destroy a last copy: to restore a holder's whole `data/`, and to empty a folder that has
strings but no identity.

One change has no failing test. A node that is repairing every shard learnt newer versions without witnessing them. Had those been lost, it would
have refused the new history until a restart.

## Suspected, and not so

| Suspicion | Why not |
|---|---|
| A load slips a spelling past `alter` | The command needs the head that was checked, and aborts open attempts. A run checks the kind at each begin. In 200 races the `alter` was refused 105 times, the load 64, and 31 loads came after it. None left a wrong spelling. |
| A writer delivers into the new history from a lost base | A restart or `resume` makes it send again, and nodes refuse that base. |
| A replica that serves without a Join deletes on a borrowed placement | Only a pulse leads to deleting, and none is taken before the Join. |
| A lagging voter's answer makes a node give up good versions | It makes a doubt, which the next pulse asks about again. Only the leader abandons, after a barrier. |
| A cached `CodeMap` entry crosses histories, or era 0 hides a fork | Each entry's head is checked, and whatever is restored goes on in a new era. |
| A repair takes a lost version's strings from an unconfirmed slab | Every segment must match the catalog's digest. |
| A log of format 1 replays to another state | `apply` was compared with the first release's. The new conditions are absent from old commands. |
| The scrub passes a file that it did not read | It skips only slabs that are not in use, or already marked. |

## Planted bugs

The simulator's drill lost only one commit, by old catalogs. It now also loses twelve, so that merged files span the fork, or the disks of all
nodes but one. It reads a lost version afterwards, and tries a `resume` that is too low. No plant covered any of those. Now four do:

| Plant | First seed that caught it then |
|---|---|
| The word on one dictionary opens all after lost disks | 188 |
| A read of a lost version is answered from another history | 6 |
| A `resume` below a witnessed code is taken | 6 |
| A merged file that spans the fork is let go | 6 |

The wider drill, and the seeds that it shifted, found two more faults:

- **A late pulse from a lost history** (3 seeds in 4,000). A replica only ever raised the version that it aimed at, so after `resume` its repair
  asked for ever for versions that no longer existed. A pulse's version now counts only until the next pulse.
- **Both copies of a voter's folder exited** (1 in 4,000, twice). The copy got the vote while the original was down, and was refused at its Join once
  that was back. The original gave way to it all the same. Giving way only after two surveys cured the first seed and not the second. So the leader
  also does not send away a node that has the vote while its twin is still starting. Without that last condition, one seed left the vote with
  one copy and the replicas with the other, and neither exited.

## Tests that had been replaced

- The gateway's highest test code went from 2^53 + 1 to 2^47 - 1. For Flight that is as strict as the limit allows. A double holds it exactly, so
  the JSON test could no longer catch one. It now also sends 2^53 + 1, and expects that very number in the refusal.
- R9's plant still removes the whole of the proof's condition, and is caught at seed 4.

## Left

- Just after a full restart on old catalogs, "latest" can give a client that remembers nothing the old version, until the first node has joined.
  Waiting for every member would delay it by 5 s at each failover. Loads are safe meanwhile, since a witness acknowledges none.
- A request to `alter` that arrives after a later `alter`, with no commit in between, takes effect.
- An `alter` that an old catalog has lost closes nothing. docs/history.md says to run it again.
