# Erasure

**Problem.** A person's id must leave every disk, while its code stays spent. Every digest in the catalog covers the string, and every rebase is redone from the strings at each start.

## The tombstone

| Option | Verdict |
|---|---|
| Only hide the code | The bytes stay. |
| Blank the key, and list (ordinal, hash, digest) in the slab's contents | The plan. Salvage, repair and backup would each need a second stream beside the strings. |
| **A flag in the string's [label](import.md), and the hash and a digest as its bytes** | Chosen. `KeyedHash` gives the kept hash, so digests, checks, the index, repair and backup need no change. One comparison, `KeyedHash.same`, knows of it. |

A block with a tombstone needs a tag and a label for every key, which is 2.5 bytes on a UUID's 16. 10,000 erasures would reach nearly every block of 300 million strings. So the writer cuts a block round its tombstones.

The plan had a secret key for the digest. But the hash must stay, since the catalog's digests sum it, and it is keyed by the seed. A guess can be confirmed by that alone, or by `encode`. A second key
would be one more thing to lose, and would hide nothing. So the digest is an HMAC under the seed, and is there only so that no other string passes for the erased one.

## Which files to rewrite

An erasure names positions and shards. A node reads those before any version's record, and keeps them at 16 bytes each. A merged slab's header has a digest of the erased positions that it was written with,
and is due when that differs from the list's. A version number would have been smaller, but numbers are used again after lost history.

Bytes hid in three more places:

- Duplicates that a rebase dropped. A staged slab is due if anything was erased that got its code after the slab was checked.
- Slabs of shards that have left, in files that are still in use. Every slab of a file counts.
- **Shapes.** The writer learns them from rows, before repeats are dropped. A hot value became a shape of fixed bytes, and lay whole in the header of every mixed block of its load, in every shard. Such a shape is no longer learnt.
  Files of earlier releases may have one, and only a block that has the erased string is packed again.

## Numbers

In [one small run](import.md#numbers), beside an hour's load, 10,000 of 18 million values were hidden after 3.2 s, the command's start included, and gone after 13 s. The aim for hiding was 2 s.

A rewrite used to unpack and pack every block that held an erased string, which is most of them. In a block of one shape, the strings between tombstones now stay packed. Its own gain was not measured.
In one later run of the same kind, 10,000 of 22.5 million imported values were hidden after 2.1 s and gone after 12.8. Under a profiler, the command's own samples were mostly its JVM starting, with no cache of classes.

## On real disks

The fault check's trial `erasing` searches the next backup, with its keys, and every node's folder for each erased name. Its first run used the names as load ids, which are kept, and both searches caught that.
Without that it passed, with 119 faults and 48 erasures.

## Purges by a deadline

Ten erased ids of 10 million had the nodes rewrite 443 of 480 MB, so daily requests rewrote everything daily. `--purge-within` lets a month's erasures share one pass.

| Question | Options | Choice, and why |
|---|---|---|
| Blank the key in place? | | It would write far less, but files never change, and a crash in the middle would need a new kind of recovery. |
| How does a node know, after a restart, which erasures a file lacks? | A version or a list's id in the slab's header; a record of passes; the header's digest | The digest, which is a sum. The node keeps each waiting erasure's positions apart, and takes their sums off the whole, the newest first, until it meets the header's. Nothing new is stored, so nothing can be stale. |
| Who watches the clock? | The leader; each node | Each node. The deadline is in the version's record and in the list, so the catalog has no new state, and a restored copy keeps the original's deadline. |
| How does a plain `erase` of the same values hurry them? | A flag in the client's polls; a new command; another version | The time asked for is part of the list's id, so it is another version, and reaches nodes that are down. Each erasure takes all earlier ones along, which keeps the waiting ones in order. |
| When does a pass start? | A share of the term; a fixed time before | Three days before, or half way. A dense node needs about 12 minutes of its disk, but gives way to loads, and may be down for a day. |

A resting node runs no upkeep, and the leader repeats its last health. Both had to learn of purges, or the deadline passed unnoticed: `PurgeDeadlinesTest`.

The list of erased positions took 16 bytes each, and twice that while an erasure copied it. Five years of 10,000 a day would have peaked at 584 MB, beside the 840 MB that loads may take of a 1,472 MB heap.
A digest for each eight positions, not each one, makes it 9 bytes, and the limit now counts the copy.

## Not built

- The list of erased positions is on the heap, and only grows.
- An id among a rule's `strays` is refused, since readers find it by decoding it.
- One erased value rewrites its whole file. A first load's file is as large as the node's share of it.
