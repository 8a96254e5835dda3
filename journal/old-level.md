# One old level for each shard, in slices

## The problem

After a year of hourly loads, one of 256 shards has 858 million strings, and its index of 2.3 GB does not fit the 1,340 MiB of cache that is its share of a dense machine.
The index was runs of at most 2^26 entries, and three things went wrong with that:

- Every key asked every run, so a key cost a read for each of 13 or more runs whose filter it passed, and a node with no filters read the whole index twice for each load.
- A fingerprint had 32 bits whatever the shard's size. A new string matched some entry one time in five after a year, and about once after five years.
- Runs followed one another by rank, so the loss of the oldest file dropped them all.

## The design

[The manual](../docs/architecture.md#the-old-level) describes it. The choices were these.

- **A slice is an ordinary run.** Its fingerprint is the 32 bits after those that choose the slice, so pages, pairs, filters, checks and files needed no second form.
- **The outline is an index file with no runs,** so it is named, checked, retired and deleted as the others are.
- **Fences are at every 256th rank of the shard,** and not of each stretch. A stretch then needs no pointer to its fences, and a fold only appends to both tables.
- **A slice's guide is in its own file,** and not in the outline, so a rebuilt slice changes nothing else.
- **The level is asked last,** after the young runs' matches have been compared. A string that returns within weeks then never touches the disk's index.
- **One merge takes all of a slice's sorted batches.** The plan had 64 at a time, which would have written them twice. The inputs share 16 MB of read-ahead instead.
- **A fold takes the chain afresh for each slab.** One that held its chain for minutes would keep open the files that an erasure has replaced.
- **A fold needs no erasure of its own.** A level has only bits of hashes, which a tombstone keeps too.
- **A level that lacks a slice covers nothing.** A search rebuilds the slice, or, on a full disk, looks through the segments as it does with no index.
