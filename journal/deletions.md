# On whose word a file is deleted

**Problem.** A node deleted all of its replicas on the word of one wrong reply ([identity.md](identity.md)). So every call that deletes,
truncates or renames over a file was listed, and asked two things: on whose word does it act, and what if that word is minutes old?

An old word is harmless in two cases. Either what it says can never stop being true, or nothing comes to depend on the file until the
node has heard a newer one.

## A node's `data/`

Pack files go in one place, `Holdings.sweep`, once no slab in them is in use. These are the ways in which a slab stops being so.

| What goes | On whose word | Why an old word is harmless |
|---|---|---|
| A shard that is no longer placed here (`Holdings.place`) | A topology, read under the folder's own id, and then a holder's proof (`Departures`) | A restored catalog can have lost a move, hence the proof ([history-review.md](history-review.md)). The first is the leader's after a barrier, at every start, and revisions only rise. The shard left only after its new holder proved the head (R9). If it is on its way back, the node counts for nothing until it answers `Prove`, which makes it catch up first, and the `Place` is void at any other revision. |
| A staged slab whose attempt has ended (`ShardHolding.prune`) | A pulse | An attempt never opens again. If it committed, that was at or before the same pulse's head, and the chain must have reached that head. |
| The same, while the shard is behind (`Shards.sweep`) | A pulse, and the version records up to its head | The records never change, and none of them names that staging. |
| A spare slab that the chain has passed | The node's own chain | Local, under the shard's lock. |
| The inputs of a merge | The merge | Its output was synced, read back from the disk, proved against the chain's digests, and named durably. |
| A merged slab that the catalog doesn't confirm (`Holdings.confirm`) | The record of its last version | Records never change. If the catalog lacks that version, the slab is kept, and nothing of the dictionary is deleted. |
| A slab of an abandoned history (`Shards.discard`) | The operator's `resume`, as the catalog recorded it | It is never taken back. The slab stays until its shard is whole without it. |
| A file that could not be read at the start | A pulse, and the reply to this start's Join | Every shard is whole through the pulse's head, and every attempt that existed at the Join has ended by that pulse. See below. |

| Other files | On whose word | Why that is enough |
|---|---|---|
| `*.tmp`, at a start | The folder's lock | Nothing is acknowledged from a file until it has its final name. |
| A pack file whose writing failed (`PackWriter.close`), under either name | Its writer | Its name is random, and it was never taken in. |
| The old `identity`, `witness` or `checks` (`RecordFile`) | The process | The new one is synced before it takes the name. |
| A spill file (`Spool`) | Its owner | It loses its name as it is made. |
| A delete that failed, tried again later (`NodeDisk`) | The first attempt | Pack names are never used again. A record's draft is, but losing one only fails that write. Nothing is deleted once the node has closed. |

## A voter's `catalog/`

| What goes | On whose word | Why an old word is harmless |
|---|---|---|
| The end of the log, where it conflicts | A leader's entries | They are refused unless their term is the voter's newest. A late message from the same leader matches what is there, and cuts nothing. |
| The old log, and snapshots that the new one doesn't name | The voter | The new log and its snapshot are synced first. |
| A draft of a log or snapshot | Its writer | Nothing names it yet. |
| Release 0.1.0's `raft/` (`FirstFormat`) | The mark in `voters` | It is written only once the converted log is synced. A folder that can't be converted is set aside. |
| A damaged log | Nobody's | It is set aside, not deleted. |

## Outside a node

| What goes | On whose word | Why that is enough |
|---|---|---|
| Drafts, and outputs that a rerun replaces | The run, by the folder's manifests ([output-folders.md](output-folders.md)) | Outputs can be made again from the load's id. |
| A credential, or `withdrawn.crl`, renamed over by `withdraw` | The operator, under the folder's lock | The new file has the same key, and a list made afresh from `withdrawn/`. |
| A scratch cluster's folder, and a stopped local node's pid file | The command that made the folder, or saw the process end | Neither is asked of another process. |

## The two suspects

Both were real.

**An old pulse let an unreadable file go.** The rule was that such files go once every shard is whole through the pulse's head. But a read
error can pass, and the file may hold a later version than an old pulse knows of. Trying it showed that no late message is needed either:
the file may hold a segment that the node acknowledged before it restarted, for an attempt that is still open and will commit on that
acknowledgement. Ignoring pulses older than the Join, the first idea, would have missed that. So the Join's reply gives the last attempt
that any file can be from, and such files stay until all of those have ended (`DamageTest`, and a planted bug).

**A late first Join ended a drain.** It deletes nothing itself, but the node is then given replicas just as its operator stops it and
wipes its disk. The leader now asks the address before it believes a Join (`AdmissionsTest`, and a planted bug).

## A shard that returns just after its release

Seed 1637 at 03969901 failed `DeletesOnlyTheNeedless`. A node released a departed shard on a holder's proof, and 0.2 s later a move brought the shard back, before the
sweep. The sweep then deleted a whole copy that the move had to fetch again. Nothing was at risk, since three holders had the shard, but the check was kept as it is.
Instead a shard that arrives now starts from all that the files hold of it, as it does after a restart (`OnlyCopyTest`). The seed then passes.
