# Lost history, eras and marks

## The problem

The first release had one answer to a catalog that had gone back in time: a node that remembered a newer version halted the whole cluster,
for good. Where no node remembered, nothing noticed. These were all reproduced with real processes:

- Node 0 missed a load, node 1 lost its disk, and an empty node was started in place of node 2, as the error advised. The next load gave the
  same codes to other strings, `verify` passed, and `count` printed 5 for 8.
- After every folder was restored, one open `Snapshot` decoded code 3 as `carol`, and then as `fay`. A node checked only that it had
  *a* version with the number and size that was asked for.
- Outputs named their dictionary but not its history, so bitmaps from before and after a restore merged.

## Telling histories apart

| Option | Why not |
|---|---|
| The head's digest, which we had | Two digests of different versions can't be compared without the catalog. `count` has no cluster, and pinned reads must not need one. |
| Every version's digest in the mark, and in each node | 8 bytes a version: 70 KB a year of hours in every file, and 5 MB a week for a service that loads each second. |
| A new cluster id at a restore, as etcd does | Needs the operator to say that it is a restore. Ours are `cp -r`. |
| **An era for each leader** | Chosen. 24 characters for each leader that committed to the dictionary. |

Whatever is restored must elect a leader before it commits, and a leader draws its era at random. Within an era history is a line, because
one process only goes forward and each commit names its parent. So two histories that have version v in the same era agree up to v.
`MarkTest` holds that against a random tree of 200 versions, for every pair.

The list grows with changes of leader, not with versions. A leader that changed before every hourly load would make a mark of 200 KB in a
year. We have not met that, and left it: old eras could be folded into a digest, at the price of not comparing with very old files.

Each `Head` now carries its era, and the catalog sends the list (`Lineage`) with the answers that name versions, so no read has a round trip
more. A node checks a request's head against the list that it built its chains from. The client's cache from code to shard keeps each entry's
head, since a snapshot from before a restore and one from after can share it.

## Remembering what was given up

The plan was for the catalog to keep a list of abandoned branches. It needs one number. A lost version is accounted for if its size is at most
that of the last `resume`. If that `resume` came after the fork, the operator's word covers the version. If it came before, the version
descends from it, and can only be that small if it added nothing. The same test serves a node's witness and a writer's memory, so 250 writers
need no clean-up after one `resume`, and a `CODE` that was too low is caught by the first that knows better.

A first sketch let each node apply that test for itself. It hangs when only empty versions were lost after a `resume`: the node can't tell a
catalog that went back from a pulse that is late, keeps its longer chain, and never acknowledges again. So the leader judges, after a barrier,
and names the abandoned versions in its pulses. That word can't go stale.

## What was easy to miss

- **A merged file can hold the only copy of surviving versions together with lost ones.** The old code refused to open such a replica, which
  also stopped pinned reads. Such a slab now stays unconfirmed, and is a repair's last source. It is last because nothing in it says where the
  histories part: if codes were reused it holds other strings for them, and a repair that read it first would fail its digest for ever. It is
  deleted once its shard is whole.
- **An attempt that survives may have been checked against a lost version** (R6). `resume` aborts the dictionary's attempts.
- **Attempts' and layouts' counters go back too**, and running nodes hold the higher values. `resume` adds 2^32 to both. Doing that when the
  dictionary closes would be wrong: putting back the newest catalogs must still work then.
- **Moves of replicas can be lost.** The nodes that now hold a shard would delete it as not theirs. They delete nothing while the dictionary
  is closed, and `resume` wants a proof from a holder of every shard. That missed a dictionary that lost moves and no version
  ([history-review.md](history-review.md)).
- **A `resume` that is delivered late** would give up a later loss with an earlier number. It counts only with a token from the answer before.
- A restarted node can't join while there is no leader, so the versions that were not in doubt could not be read. It now serves pinned reads on
  any voter's placement, and opens its replicas afresh once it has joined. An old placement can fail a read, but not falsify it.

## One dictionary or all

A catalog that lost one dictionary's version lost the end of its log, so others may have lost versions too. We still close only those that some
node testifies about. A majority of each shard holds each version, and a node that has seen a version acknowledges no other in its place, so the
others are guarded by their own witnesses. When the voters themselves can't prove their log, all are closed.

Closing them one command at a time was a mistake that the fault check found at once. With every voter rolled back, `status` showed the loss in
one dictionary, and "latest" of the other gave version 1 after version 8. One command now closes all that a node tells of, a new leader hears the
nodes before it says what is latest, and a client refuses a "latest" that is older than its own.

A writer's memory refuses only that writer. Closing the dictionary on its word would let any credential that may load stop everyone, and a
rehearsal behind the same address would do it by accident.

## Left

A staged file whose attempt the catalog has never heard of is evidence too, in the second before a node writes its witness. It is not used: new
attempts reuse the number before every node is heard. The writers' memory and the marks cover that second.

## Rarer cases for operators

- A cluster with no witness adopts a named one at once, and from then on takes loads only with that very one. A leader that alone can't use it hands over after 25 s.
- While the witness is down, "latest" is the newest version that it has. If a write to it has failed, or the leader changes, "latest" waits.
- A new leader asks every node before it commits or says what is latest, and after a full restart waits up to 5 s for them. With no witness, a node that knows better may be heard only after a load, which is then lost.
- Under an old catalog a node keeps a shard that is placed elsewhere until a holder has fetched it. If none can, `status` names the files to copy.
- A first machine that is restored from when it was the only voter gives way to the later voters, if they run and it has had no `resume` that they lack. Otherwise move its `catalog/` away, and start it with all of the seeds.
- On one witness, old and new addresses are held to each other's versions.
- While no dictionary can be resumed, `create` makes one that is stopped too, until `resume NAME --after 0`.
- Where folders hold an unconfirmed load and older folders have run since, versions from that load on can't be read. Put back the other history's folders, or ones from before the two parted.
- A node that has seen a `resume` which the catalog has lost may stop loads again. Putting newer folders back loses an `alter` of a stopped dictionary.
- Versions of format 1 are in era 0. An abridged mark can be checked against any later whole one, and against an earlier one from its 12 eras, or from any that the marks in between lead back to. It is too new for a decode that is pinned further back, in Spark or without the manifest.
