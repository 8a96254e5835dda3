# Copying a shard without reading its history

## The problem

A node learnt where a shard's segments are only from the catalog, one version's record after another. A stream commits about 345,000 versions a day, so that cost grew with the dictionary's age, and not with its strings.
It fell on the leader, in the queue that every commit uses. On 250 machines, with a stream of 2,200 versions, an independent tester (a model) saw a drain of 24 nodes stop that stream for a minute. A restart walked in the same way from its quietest shard's last string.

## The design

A shard is *far* once it lacks over 256 versions, or one for each 256 KiB of a small node's memory.

| Step | How | What proves it |
|---|---|---|
| Is anything missing? | `DigestsAtHead` gives the shard's digest at the head, from the catalog's memory. With the same digest the chain skips there. With another it walks the records to the first segment that it lacks. | The digest covers every code and string of the shard. |
| What is missing? | `ListSegments` has a peer list first codes and counts, up to where a slab on this disk, staged or merged, may take over. | Nothing yet. |
| Is the copy right? | `ChangeWithCode` reads the one record of the list's last segment. The slab is read back against that digest, as any repair's is. | The same chain of digests that a start goes by. |

If no peer's list gains anything, the shard is walked by the records as before. That also covers a peer that lists wrongly, one that ends in a lost version, and a segment that only this node has, staged.

A moving replica no longer counts as nearly there while it lacks over 256 versions, so the leader holds no commit for it. Reads of more than 16 records have two queues of one thread each, one for nodes and one for clients.

The three requests belong to format level 7, so a cluster uses them only after `permacode upgrade`. Nothing that is stored has changed.

## Measured

Each is one run of a tester's script, on three cores of a busy machine, with a forged day's stream or a million versions. The figures for 0.7.0 are the tester's, on other cores.

| Case | 0.7.0 | Now |
|---|---|---|
| What the voters read to rebuild one dead node; the catalog has 65 MB | Every record over a dozen times | 18 MB, in 9 s |
| A restart with a quiet shard | 9 to 21 s | 1.3 s |
| Commits while replicas move | Stopped for a quarter of the time | The longest gap was 0.5 s |
| Another dictionary's loads, beside 100 scattered decodes | Waited 19 to 25 s | The longest gap was 1.1 s. The last decode ended after 19 s, and the voters read 923 MB |

The changes were not timed apart. `LongHistoryTest` counts the records that a repair and a restart read, at 100 versions and at 1,000.

## Options, and wrong guesses

| Option | Verdict |
|---|---|
| Call a shard behind as soon as its digest differs from the head's | Built (3c2913f3) and removed. It saves the walk through a quiet stretch, but leaves the chain before that stretch. An independent tester (a model) found that a node with no leader then refused versions which it had whole. A fallback to the records also had to walk first. |
| End a list only at merged slabs | Built (3c2913f3) and mended. Large loads stay staged, so the same tester saw the loss of one file of 36 MiB copy 252, and fill a disk. |
| Copy to the end of the peer's chain | After one damaged slab that copies the whole shard again, and doubles it on the disk. The list now ends at the next sound slab. |
| A fixed distance of 256 versions | No storm would get that far. With a distance that follows the memory, two seeds in three have one of 2. |
| Reuse `History` with no versions for the digests | An earlier leader would answer that with nothing, during a rolling upgrade. |
| A peer that lacks the shard refuses | A failed call keeps the asker from that peer for the whole pass, and so from its other shards. It gives an empty list. |
| One queue for all bulk reads | A node's start reads up to 1,024 records, and would wait behind the analysts. |

## What still grows with the history

- A restore still reads every record, since a backup lists no segments.
- A far shard that lacks something walks the records to its next step. That is long only if the shard was quiet for long. What it lacks between a staged segment's check and its commit comes by a window of records.
- A decode reads one record for each version that it touches, under the catalog's lock.
- `verify` rereads every sealed record, and a new voter copies them all.
