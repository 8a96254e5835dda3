# Rename, drop, backup and restore

## The problem

The only backup was a recipe that copied all three replicas' folders, and restoring it took the whole catalog back. Nothing could be renamed or removed. To the guards against
[lost history](witness.md), each of these operations looks like a loss: a dictionary goes, or comes back shorter.

## Identity

- **A restore gets a new id, and keeps the first as its origin.** Files, requests, nodes' evidence and the witness go by the id, so none of them had to change, and what a dead node keeps of the original can't pass for part of the restore.
  Only marks and the digest of version 0 go by the origin. The other way, one id with a counter beside it, would have touched every request.
- **A tombstone covers codes up to a size.** A node or witness that knows of higher ones treats the dictionary as lost, as before, and keeps its files. The witness carries a dropped dictionary's head for ever, for a snapshot from before the drop.
- **A `Dictionary` [follows a swapped name](joined-loads.md#following-a-name).** `Latest`, `ListVersions` and `Begin` carry the name, so it learns of the swap before a call has had any effect.

## Restore is repair

| Option | |
|---|---|
| Replay each version as a load | Every version costs a staging and a commit, and its record must be forced to match. Not built. |
| Nodes read the backup themselves | Needs the store's credentials on every node, and lets an admin make nodes read or write any path. Not built; it is the way past one machine's link. |
| **The catalog takes the records, and the client feeds `Repair`** | Chosen. Gaps, digests, files, crashes and moves are handled already, so the node's part is 90 lines. Only one holder of a shard is fed. |

A backup is the blocks that `Salvage` returns, which carry labels and tombstones. After an erasure it is written afresh: 10,000 values are in nearly every file of 14 MB anyway.

## Figures

Three nodes and the command shared four cores of a busy machine, with no cache of compiled classes. The dictionary had 40 million random UUIDs in 256 shards, and then 3.3 million more. `dd` wrote the same bytes in 0.6 to 1.1 s.

| | At e9626fce, seconds |
|---|---|
| The first load, for scale | 16.1 |
| Full backup, 640 MB | 11.1, 6.6, 6.9 |
| The next backup: 52.8 MB, where one replica grew by 62.3 | 2.1 |
| `--check-only` | 2.0 |
| Restore, three replicas | 26.2, 27.0, 24.4 |
| Backup and restore of 1,000 strings | 1.3, 1.6 |
| `list`, `rename`, `drop` | 0.6 to 1.6 |

The aim was half of the disk's speed, and both miss it, since the cores are full. Of a restoring node's samples, a sixth unpack and pack blocks for other nodes, an eighth pack them again, and a fifth read slabs back.

## At full size

A backup now checks each block a few hundred strings at a time, and runs in the local worker, which is warm. On four busy cores 480 MB had cost the cold command 16.6 core-seconds, a third of it compiling and a sixth clearing fresh memory.
`bin/bench backups` on 32 quiet cores, with 300 million UUIDs, and three nodes and the backup on one disk:

| | Seconds | MB/s |
|---|---|---|
| `dd`, 5.5 GB | | 2,946, 4,119, 3,568 |
| Full backup, 4.8 GB | 2.90, 2.88, 3.03 | 1,655, 1,665, 1,583 |
| An hour's, 400 MB: 0.99 of one replica's growth | 0.43 | |
| `--check-only`, 5.2 GB | 1.67 | 3,110 |
| Restore, three copies of 5.2 GB | 17.8, 18.0, 12.8 | 877, 867, 1,215 |

That restore read back all that it wrote, and used a third of the cores. It now [leaves that to the scrub](catching-up.md#reading-back-later). Its share was also taken of the wrong rate,
since this disk [slows after 13 GB](first-load.md#the-disk). At c379cc1e, on a like machine with a busy host:

| | Seconds | MB/s | `dd` of as many bytes, just before | Share |
|---|---|---|---|---|
| Full backup, 4.8 GB | 3.90, 2.73, 2.73 | 1,232, 1,755, 1,757 | 3,779, 3,485, 2,961 | 33%, 50%, 59% |
| Restore, three copies of that | 11.5, 13.5 | 1,251, 1,064 | 1,321, 1,500 | 95%, 71% |

To fit in eight minutes, that run joined the steps of `backups`, `moving-in` and `rebuild` on one dictionary, waited at most 5 s for idle nodes, and left out `verify`. Four checked hours followed the restores.
The backup's code had not changed, so it is at half only within the noise. Against the disk's burst rate a restore is still at a third.

Writing a part's blocks without joining them first gained nothing: the worker took 1.45 to 1.64 core-seconds for 600 MB, against 1.39 to 1.49. In C, files of 14 MB went at 1.4 to 2.5 GB/s through the page cache,
1.4 to 1.7 around it, and 2.5 to 3.6 around it from huge pages, which the store's code has no way to get.

## On workers

The nodes could write a backup only if an admin's credential could make them write to any path, and each had the store's keys. Workers have roots and those keys already.

- A `Carrier` moves bytes and decides nothing. For a backup it gets some shards' segments with their digests, so it needs no version record, and its files count only once the command's manifest names them.
- For a restore the command still hears each node's wants, and tells a worker where that block lies. Giving each worker some nodes would have had all of them read every manifest. A block that a worker fails to deliver, the command delivers.
- Only an admin with no limits may ask, since the worker reads as a node. It writes only where the command has left a backup's label.

Backups by the nodes were weighed again later, and again not built. The stream would be thin, but a node would need `--backup-root`, the S3 libraries and the store's keys, and a second way to hand out shards and retry them.
A worker beside each node gives the same parallel links, and keeps the process that holds the only copies away from users' folders.

`bin/bench backups --worker-cores 1 --node-memory 2g` timed both ways in turns, at `--scale 0.003` and `0.1`. Three nodes, three workers and the command shared three cores of a busy Xeon, and one disk.
After each restore every string was encoded, and its code checked.

| | Seconds, plain | On workers | Core-seconds outside the nodes, plain | On workers |
|---|---|---|---|---|
| Backup, 900,000 UUIDs, 14 MB | 0.97, 0.43, 0.25 | 1.57, 0.58, 0.47 | 0.9, 0.7, 0.4 | 3.5, 1.1, 0.7 |
| Restore, with an hour more | 2.30, 1.60, 1.64 | 2.45, 2.05, 1.91 | 2.1, 1.9, 2.0 | 3.5, 3.0, 2.8 |
| Backup, 30 million, 480 MB | 2.54, 2.05, 2.07 | 5.07, 4.09, 2.40 | 4.1, 3.5, 3.0 | 13.9, 7.9, 3.9 |
| Restore, with an hour more | 9.3, 7.8, 6.2 | 9.4, 7.8, 8.6 | 4.0, 3.7, 3.5 | 9.0, 7.0, 7.9 |

On one machine workers can only add work, and they add little once they are warm: the third backup takes 1.2 times as long. The first two take twice, probably since three new processes each compile the code, where the plain backup runs in a worker that the load has warmed.
A restore's blocks each cost one more call, and the nodes still take two thirds of the cores. Nothing was changed. The gain that they are for, more links than one machine's, has not been timed, nor has S3.

## Wrong guesses

- "One leader never goes back" stopped being true. It can commit versions 6 and 7, and then another version 6 to a restore of version 5, and the marks of both would mix. A restored dictionary now folds its id into each era. Found by reading.
- A count of files was to show a lost one, but a killed run's leftovers made up the number. The manifest now sums up the parts' names.
- A voter waited for ever to see a dropped dictionary's last version in the witness, and reported trouble. The simulator found it.
- A restore that is run again looked once for its earlier try. If that took effect a moment later, the name was "taken". The trial `lifetimes` found it.
- A test expected a restore with two replicas to stall when a holder died. It finished, since the shards were moved as in any outage.

## Next

- An earlier version is restored with the newest rule's `strays`, whose codes it may lack. What happens once `resume --after` retires those was not tried.
- `Backup` holds every run's index in memory. Page it by run, or fold old runs together.
- A node's repairs share one thread, so a client that dies in a restore holds the others up for 10 s, once.
- Limits of credentials go by names, which a node learns with its next pulse. One that is cut off goes on serving reads under a dictionary's old name.
