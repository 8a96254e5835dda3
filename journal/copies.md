# Copies that catch up, and more shards

## The problem

A restore could only start from nothing, so a lost region meant hours of restoring, and a dictionary kept its first shard count for ever.

## Catching up

A restore already gave the catalog a backup's version records, and let the nodes repair themselves from the backup. Catching up is the same from a later start, so nodes and storage did not change.

| Question | Options | Choice, and why |
|---|---|---|
| What do readers get meanwhile? | Nothing, as in a first restore; the head, as its strings arrive; the last whole version | The last whole version, which is the state `CatchingUp`. A standby that stops reads every hour is none, and the head would make them wait on a command that may have died. |
| Could the strings go first, and the records last? | | A cut-off run would then leave a standby that can be promoted at once. But nodes accept strings only against the catalog's digests, so this would need a second kind of staging. Not built. The backup lives beside the standby, so the run can be repeated. |
| Who checks that the copy is of this backup? | The command; the catalog, by eras; the catalog, by the head's digest | By the digest, again when the entry is applied. Nothing changes on a refusal. |
| An unfinished restore, and a backup that has moved on | Name its version, as before; take the new target | Take it, or one failed run would stop a schedule for good. So the entry that finishes a restore must name the version that was proved (`proved_target`). |
| An `alter` of the copy | Overwrite it; refuse | Refuse. The witness has seen that rule, and would take its loss for lost history. |
| Read only the later runs' lists? | | Not built. A node that loses its disk meanwhile asks for old blocks, and the run after each erasure lists everything again. It is the next gain for a year's backup. |

## More shards

A segment is in the order of its hashes, and a multiple of the shard count cuts each range of hashes into pieces. So every string keeps its position, and only the records change.
The command reads a page of versions' strings, holds them against the old digests, and sends each version with its pieces. The catalog chains the new shards' digests, and the record keeps the version's old digest, on which marks and the witness rest.

| Question | Options | Choice, and why |
|---|---|---|
| Where are the new records worked out? | A first pass that spools them all; a page at a time | By pages. It needs no spool and no state, so a catch-up or a retry starts anywhere. |
| Who chains the new digests? | The command; the catalog | The catalog has them already, as for a commit. |
| Who picks a new shard's strings out of a block? | The node; the command | The command, or the network would carry each block once for each piece. |
| Which new shard has an erased position? | Remember every piece; read its string again | Read it. A tombstone keeps its hash. |
| What does the one entry do? | Also open the copy; leave it held | It compares heads and rules, drops the original, and renames the copy. Opening needs an owner file and a claim in the witness, which are not entries, so an ordinary `resume` follows. Between the two, nothing gives codes. |
| How do the heads come to be equal under load? | The operator stops every writer; `hold` | `hold`, which a planned switch to a standby needs too. |

`grow.pml` was written before any of it ran. It has 44,011 states with every rule, and a violation without each of eight. Two of those, `proved_target` and `only_restore`, are races that only a second restore brings.

## What the simulator found

`HistoriesDrill` now also holds, catches up, grows and replaces, among erasures, imports, renames and restored disks.

- **A copy beside its original decoded a value for up to 5 s after `erase` had returned.** It heard of the list only with its next lease. That delay is stated for another region, but here the same nodes had promised. The leader now ends the copy's leases.
- **Dropping a copy that had been altered stopped its original,** since the witness then showed a dropped history that the original lacked. A copy beside its original can no longer be altered.
- A race of loads against `replace` at random times never hit the millisecond between the leader's check and the entry, so its planted bug lived. A paused node now holds that window open.

Reading the code found a third: `erase` would have said that the bytes were gone while the copy had them on the same disks. It now waits for the copy too.

A tester found more. Once the witness was lost too, nothing could promote a standby that had heard of an erasure, since `resume --nothing-lost` asked for `--erase-again` and did not take it. It does now.
A purge's deadline passed unseen while the copy beside the original had not caught up, so the original now owes that purge until it has (`GrowthTest.aPurgeStaysDueWhileTheCopyHasItsBytes`).
One is open. A held leader writes nothing to the witness, so it learns of a promotion only at its idle check, up to 30 s later, and answers for "latest" meanwhile. The manual says so.

## A new witness for a copy

While its witness is missing, a held restore takes no word but `--nothing-lost`, and that word used to add a version. Three faults followed. A copy that was catching up could take no version, and so no witness.
A client that had seen the original's later loads refused the word. And a copy that did take it could no longer catch up.

| Option | Verdict |
|---|---|
| Cut the catalog back to the last whole version, and resume that | Not built. Records may be sealed, and running nodes have proved chains beyond it, so it would be a loss of history made on purpose. It would save one backup and one restore, when the region, the witness and the backup are all lost in a catch-up. |
| Stop the copy as before, and lift the stop without a version | Not built. Catalogs are told apart by their resumes, so a stop that ends without one would need every such rule read again. |
| Don't stop the copy | Kept (`Resumptions.keepCopy`). A copy gives no codes, so only the resume that ends its hold answers for them, and the client's memory is checked there. Only `--nothing-lost` spares copies: a word on one dictionary's codes admits a loss, in which a copy may have been promoted. |

After a switch and back with no new string, both clusters had been resumed after one code. The loser is then stopped for the next code, so that its own resume must go higher. Its `drop` kept that code as one that was given, and the third switch was refused. A stop now says whether its code only breaks a tie.

## Against the targets

The figures for 300 million strings are on the pages for [copies](../docs/copies.md#costs), [erasures](../docs/erasing.md#erasing-every-day) and [backups](../docs/backups.md#memory). All meet their targets but one: a catch-up takes 2.7 times as long as its hour's backup, and was to take twice.

At 10 million strings it had taken 7 times as long on a very busy machine, and 2.8 times on a quieter one. Nearly half of its core-seconds were the command's own, since `restore` started cold while `backup` went to the warm worker. Now both do.

What is left is the three replicas, which shared one machine and one disk with the command:

| An hour of 25 million strings | Backup | Catch-up |
|---|---|---|
| Core-seconds of the command; of the nodes | 3.6; 1.7 | 1.7; 13.5 |
| Written, GB | 0.4 | 1.38 |
| Read back from the disk by the nodes, GB | | 1.21 |

Each replica hashes every string against the catalog's digests, reads its file back, and builds its index. That is 2.9 times the backup's core-seconds and 3.5 times its writes. Trusting another replica's check would break R9. With a machine for each replica, each has a third of that work; this was not measured.
The first of the three catch-ups took 2.9 s for the same work, just after the full restore had written 16 GB. That was not traced.

**A wrong guess:** that much of the rest is waiting. A node takes a third of its shards from the backup and the rest from their other holders, and if those have yet to publish, it looks again only at the next pulse, up to 250 ms later.
e0dc03eb looked again after 25 ms, and paused less in the command. With so few strings that only waits count, the median of 21 catch-ups on 3 cores was 0.28 s with it and 0.24 without, so it was removed. It was not tried at full size.
