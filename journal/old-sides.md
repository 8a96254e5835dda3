# Old sides: who may still decode after an erasure

## The problem

An erasure ends or waits out every lease that its own leader can know of. Testers ran four setups in which some other process went on giving or taking leases, and decoded a value long after `erase` had exited with 0:

- An original that had lost its way to the witness, after its standby had taken over. Its leader heard all of its own voters, and asked for no more.
- The same with a witness that was only far. The leader gave a whole lease from an old listing.
- Three voters behind a cut, after copies of two had gone on `--without` the third.
- A node that was cut off with the old witness, after the voters had been given a new one.

The manual admitted the first and the third as limits.

## Options

| Option | What it does | Verdict |
|---|---|---|
| Every lease runs from the witness. | It ends the first three with one rule. | No cluster would decode while its witness is down, though most have no standby. It does nothing for the fourth. Not built. |
| Only the operator's word. | Each erasure after a takeover is refused until someone vouches. | A planned failover would need a word that is often false, since the original still runs. Not built. |
| The voters withhold their word once they see a standby in the witness. | It needs no new stored state. | The leader can't tell a voter that has seen this standby from one whose look is under way, or that saw an earlier standby. On paper each patch left a smaller window. Not built. |
| **The original notes its standby in its catalog, and acknowledges it in the witness. Whoever has not answered needs the word.** | Only a dictionary with a standby depends on the witness. | Built. |

## The design

- `Standbys` reads the other clusters' records every 30 s, and twice a second for 30 s after a backup, since a restore often follows at once. It needs nothing from the standby but its record. The note comes first, and then the file in `takeovers/`.
- A dictionary with that note gets leases only from a listing, and reads the witness for each "latest". The first plan gave "latest" a lease too, which a forced `resume` would wait out. A read for each request is what a held dictionary did already, and rests on no clock.
- Only a copy that is fresh, or was resumed later, counts as a standby. Otherwise the record of a lost original would tie its successor to the witness for ever.
- The wait for the last lease is in `erase`, and not in `resume`. That also covers a plain standby, which used to hide a value up to 5 s after `erase` had returned.
- Giving up voters or the witness marks every member as left behind, in the same entry of the log. A node follows by showing that it has the new label in its witness, and no log of an earlier term. A pulse is no proof: a node with the old `--witness` answers those.
- Drained members count too. One that was drained while it was cut off still has its files.
- The word is kept for the former owner's turn, so a cluster that takes the dictionary back needs a new one.

## The model

`verification/model/leases.pml` was written first. With every rule it has no violation in 10,025 states for a takeover, and 4,335 for nodes that were left behind. Without any one of its nine rules, or its assumption on clocks, it has one.
It has one dictionary, one standby and one erasure, and takes the old cluster for one process. It has no drop of the standby, and no second takeover.

## What it costs

- A dictionary with a standby in another cluster decodes nothing, and gives no "latest", while its leader can't read the witness. Each "latest" takes one more request to the witness.
- `erase` reads the clusters' records once more. It takes 5 s while another cluster has a copy, even a lost one that had acknowledged.
- The first `erase` after the loss of a cluster that had no standby waits for 35 s and exits with 3, unless it has `--old-side-stopped`.
- `restore` takes up to 2 s longer if its original doesn't answer.
- Until `permacode upgrade` has reached format 7, an original acknowledges nothing, and no node is marked as left behind.

## What is left

In these cases the new side has nothing that tells of an old one, so the manual's step of stopping it is all there is:

- Every node was copied. The copies answer in the originals' places, just as after a restore of the folders.
- Most voters' volumes were copied block by block, and pass for restarted ones. To be safe there, `erase` would have to fail whenever a voter is down after a restart of the others.
- A standby was given a new witness, which has no record of the original.

An original that never acknowledged its standby may still call its own head the latest, for 30 s or while it can't reach the witness. Only a read of the witness for every "latest" of every cluster would end that. `rename` and `drop` don't wait for nodes that were left behind.
