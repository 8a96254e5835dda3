# Rebase: stage before the turn, or write inside it

## The problem

Loads join at the same time, against the version at which each began, but commit one at a time. Two of them can both find a string new.
So in its turn a load must drop what rivals have committed since, and be durable on a majority. Whatever happens inside the turn holds up
every other load, and a 1,000-row load should take under a second beside a backfill of 200 million strings.

## The two designs

**Stage first (kept).** Each shard writes and replicates all of its candidates before the turn. Inside it, each replica only works out
which positions to drop. The turn costs as much as the overlap, and writes nothing but the catalog's record.

**In the turn (commit `b5e8da9`, taken out in `c2e31c7`).** Nothing is staged. In the turn, the shard's server leaves out what rivals added,
writes the final segment, and the others copy it. A load with no rival in sight starts its turn while its last pieces are still arriving.
It passed the cluster tests and 150 simulator seeds on `8a25826`.

## Numbers

Three nodes and the writer shared one 32-core machine and one disk. Every run started from a copy of the same dictionary (40
million strings, or 30 million for the mixed hour), the designs took turns, and `bin/bench` checked every answer. All were built on
`a7992ef`. A cell lists every run, in order. **The machine was busy:** "Others" is the core-seconds that other programs used
during the run, and wall times follow it closely. Bytes are the firmest figures, then the nodes' core-seconds. The hours are small, so a
cold JVM is much of each.

### One load at a time

`bin/bench cold --scale 0.1 --hours 1 --ratio 2 --capped-node-memory 256m`. The capped hour starts from cold, with the nodes' memory and
page cache held to half the size of their files; the JVMs take 0.75 GB of that 1.0 to 1.4 GB.

| Hour | Design | Wall, s | Core-s | Nodes' core-s | Others |
|---|---|---|---|---|---|
| Standard, in memory | Stage first | 1.7, 2.5, 3.0 | 21, 23, 18 | 9, 10, 8 | 27, 50, 76 |
| Standard, in memory | In the turn | 1.5, 2.2, 3.3 | 29, 18, 22 | 13, 8, 10 | 4, 47, 83 |
| Standard, capped | Stage first | 2.2, 2.8, 3.5 | 26, 22, 20 | 11, 12, 11 | 31, 58, 86 |
| Standard, capped | In the turn | 2.0, 2.7, 3.3 | 28, 21, 21 | 12, 11, 11 | 3, 58, 78 |
| Mixed, in memory | Stage first | 3.3, 2.7, 3.2 | 32, 24, 26 | 20, 12, 17 | 66, 51, 73 |
| Mixed, in memory | In the turn | 2.2, 2.7, 3.2 | 25, 22, 20 | 12, 9, 11 | 35, 57, 82 |
| Mixed, capped | Stage first | 2.9, 3.1, 3.0 | 25, 22, 23 | 11, 12, 11 | 52, 68, 61 |
| Mixed, capped | In the turn | 2.8, 3.0, 3.5 | 25, 23, 21 | 12, 12, 12 | 52, 66, 79 |

Without a rival the two do the same work. Stage first's two dear mixed hours had false strikes, and sent pieces twice.

### Eight overlapping hours at once

`bin/bench overlap --scale 0.1`, with the loads in a row cut to two. The hours share four fifths of their new strings. The two fixes are
described at the end.

| Design | Last done, s | First done, s | Core-s | Nodes' core-s | Nodes wrote, GB | Writers sent, MB | Others |
|---|---|---|---|---|---|---|---|
| Stage first | 9.5 | 6.5 | 152 | 78 | 2.1 | 1090 | 156 |
| Stage first, with the two fixes | 10.4 | 6.8 | 137 | 69 | 2.1 | 708 | 199 |
| In the turn | 8.2, 8.1 | 6.5, 5.8 | 120, 102 | 42, 35 | 1.0, 1.0 | 1074, 1074 | 134, 152 |
| On `8a25826`: Stage first | 14.4 | 11.6 | 149 | 70 | | 1214 | 308 |
| On `8a25826`: Stage first, with the two fixes | 6.0 | 4.5 | 163 | 70 | | 570 | 22 |
| On `8a25826`: In the turn | 7.5, 5.6 | 6.3, 4.4 | 112, 130 | 27, 40 | | 1075, 1075 | 117, 37 |

In the turn wins here, in every run. Its nodes do half the work and write half the bytes. Stage first writes the shared strings eight times,
finds the drops on all three replicas, and later compacts the dropped strings away. In the quietest pair that was 7% of the wall time, since
most of the work is the writers'. Both beat the same loads in a row, which took 23.7 s and 18.3 s in the first two runs on `8a25826`.

### Small loads beside a backfill

`bin/bench small-loads --backfill N`. The 60 million went into a dictionary of 3 million, to save disk. One client makes loads of 1,000 rows
in a row for as long as the backfill lasts.

| Backfill | Design | Worst small load, ms | Median, ms | Backfill's commit phase, s | Backfill, s | Others |
|---|---|---|---|---|---|---|
| 30 million | Stage first | 702, 701 | 33, 37 | 0.29, 0.14 | 3.8, 4.8 | 51, 96 |
| 30 million | Stage first, with the two fixes | 1115, 926 | 42, 42 | 0.21, 0.16 | 6.2, 5.4 | 130, 112 |
| 30 million | In the turn | 1049, 1202 | 33, 44 | 0.94, 1.15 | 4.0, 5.5 | 52, 108 |
| 60 million | Stage first | 1346, 1304 | 51, 39 | 1.49, 1.25 | 10.8, 6.6 | 236, 20 |
| 60 million | Stage first, with the two fixes | 1253, 995 | 48, 41 | 1.39, 1.23 | 7.1, 7.1 | 76, 20 |
| 60 million | In the turn | 2651, 2530 | 54, 35 | 2.81, 2.49 | 10.0, 7.2 | 207, 24 |
| 30 million, on `8a25826` | Stage first | 567 | 29 | 0.17 | 4.7 | 71 |
| 30 million, on `8a25826` | In the turn | 947 | 19 | 0.94 | 3.9 | 8 |

Under In the turn, the worst small load waits for the whole of the backfill's commit phase, so it grows with the backfill. Stage first waits
about half as long at 60 million, but it too passed a second there. Its commit phase includes the end of staging, outside the turn. At 30 million
the wait was traced to the disk, which all three nodes share here; at 60 million it was not traced.

## Why Stage first was kept

In the turn is simpler, and cheaper when large loads share most of their new strings. But its turn lasts as long as the load's whole write,
on the slowest shard's majority, and can't be cut short without losing that write. At the measured 21 to 32 million strings a second, a backfill of 200
million would stop all other loads for 6 s or more; that size was not run. Stage first's loss is bounded work in an unusual case, with
no one blocked. For a lone hour they are equal.

## How the kept design works

**Drops are derived, not written.** The plan was to fsync a list of dropped positions in the turn. But the list is a function of the
staged slab and of the committed slabs up to the parent, and a replica acknowledges only when all of those are on its own disk. So the final
segment is already durable, and a restart works the list out again (`StagedSegment`). That saves an fsync in the turn. It also leaves
no result of a lost rebase on disk, to be mistaken for the one that won. A replica adopts a segment only if the result matches the
catalog's digest.

**The segment's digest is a plain sum** of one mixed hash for each string (`KeyedHash.digestTerm`). A digest that depended on order would
need a pass over the whole segment after each drop, inside the turn. With a sum, a drop is one subtraction. Order needs no protection,
since a segment is sorted and its content fixes it; repair and `verify` check the order apart (`SegmentProof`). The shard's digest
does depend on order: it folds in each segment's first code, count and sum. These digests catch accidents, not forgery.

**A rebase scans the smaller side** and probes the other's index. A backfill that was passed by a hundred small loads reads their strings, not its own
millions. A small load behind a backfill probes its own few hundred. Either way the turn costs as much as the smaller one. A rival's
slab may hold strings that the rival itself dropped. Those have an even lower code, so they go just the same.

**Turns expire** (`Coordinator`). They are given in order of arrival. A turn ends after 0.5 s if another load is waiting, and after 4 s in any case,
so a load whose shard has lost its majority can't keep it. Each expiry doubles that load's next turn, up to 4 s. Replicas keep their drops and
the size that they are checked through, so the next turn has only the newer versions to look at, and a large load can't starve.
Safety never rests on a turn: the catalog refuses a commit whose parent or epoch has changed.

**Acknowledgements are counted by content** (`Acknowledgements`). The first release took the first answer as the truth and counted those
that matched it. Answers are read in the order of node ids, so one wrong replica with the lowest id stopped the load for good, and the
message named the two right ones. No replica has been seen to be wrong: it takes a bit flipped in memory, or a bug.

The odd replica needs no help to get the right segment, since it adopts none that differs from the catalog's digest and then repairs the gap.
But that leaves the cause in place, and an index that misses a rival's string would also give a known string a second code. So it *doubts*
the shard: it rereads the chain as `verify` does, and forgets the drops that it had worked out. It learns of the doubt from its own failed
adoption, since a round ends at the majority and may never hear it. With one against one the leader tells both (`Recheck`). Sending them
`Verify` was the first idea, but a stuck load would queue another every turn. Having them discard the staged slab would break R8: an
earlier round's commit may still be on its way.

## Surprises and wrong guesses

- With rivals, the turn was not Stage first's largest cost. A profile of eight overlapping hours gave 8.5 core-seconds to encoding by string, 8.5
  to compaction and 4.7 to finding drops. One dropped candidate made a writer send its whole piece again. Since `505ea9d` the node looks up just the
  dropped ones. That cut the bytes sent by a third to a half, but saved the nodes a tenth at best. In the turn was measured without this fix.
- Stage first was expected to leave small loads near their usual 30 ms. The first suspect was a replica that waited for every open load's staging, when it needed one
  shard. That was fixed (`72fb595`), and the worst case did not clearly improve. Timing each step found the cause: the small load's
  own fsync took 150 to 650 ms on the disk that the backfill was filling, and collector pauses added 40 to 80 ms each.
- The nodes wrote 4.4 to 7.7 GB for a backfill of 2.0 GB, in both designs. The extra was not traced. One cause of it may be the needless
  compaction on a lagging replica that `ce717bb` later fixed. Another may be small files making up the count for a merge of large ones.
