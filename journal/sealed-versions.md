# Sealed versions

## The problem

A load each second makes 604,800 versions a week, at about 10 bytes for each shard that one adds to. Every snapshot rewrote them all, every start copied them to a temporary file, and every `Begin` scanned their ids.

## Options

| Option | Verdict |
|---|---|
| Fold old versions together | A pinned read, a rerun by id and a repair each need the very version. |
| Append to the snapshot's file | One stream still goes to other voters. But damage in the old part can't be rewritten from memory, so the voter would lose its whole log and its vote. |
| **Files that a snapshot only names** | Chosen. Where a file ends, and its id, follow from the records alone, so any voter's copy mends another's. |

Only the last was built.

- A follower fetches the files **before** it installs the snapshot. Otherwise it would count towards a majority for versions that it has thrown away.
- A voter that is asked for a file which it has yet to seal takes a snapshot, so an idle cluster heals too.
- Files grow from 64 KB to 2 MB. With one size, a thousand quiet dictionaries would leave gigabytes to each snapshot, or a busy one would have thousands of files a week.
- A 32-bit hash of each load id stays in memory and in the snapshot, so neither a start nor a new load reads a sealed file.
- Snapshots are now small, so one is taken once the log outweighs the last, and 2 MB. That is most of what took an aged voter's heap after a restart from 60 MB to 24.

The price: an only voter can no longer mend old records from memory. `status` names the file, and any older copy of it will do.

## Ageing a cluster

Real loads would take hours. `bin/bench history` works out the versions that they would commit, and gives them to the cluster as a restore. Voters log and seal every record, and nodes check every segment. The pack files are a repair's, merged as usual, and so not just those that loads would leave.

`history --scale 0.05 --dictionary 8000000 --loads 100 --node-memory 2g` has 11.8 million strings, so 19 new ones in a version. It ran on four cores of a busy machine. The new cluster was measured again afterwards, since the machine had become quieter.

| | New, before | New, afterwards | 604,800 versions |
|---|---|---|---|
| Hours, s | 1.61, 1.50, 1.11 | 1.08, 1.28, 0.97 | 1.21, 1.11, 1.16 |
| Restarts, s | 4.6, 4.5, 4.3 | 3.9, 3.7, 4.1 | 3.9, 4.1, 3.8 |
| A voter's live heap; after a restart, MB | 27; 18 | 27; 18 | 43; 24 |
| Its resident memory, MB | 502 | 616 | 1,041, in the process that took the restore |

The release before was not measured so. With 62 strings a version, on 32 cores, `catalog/` had 443 MB in 248 files, of which the snapshot was 3.9 MB. That run was cut off before the nodes had all of the strings.

### Measured again

The same command on later code, with one ageing. Its own first half shared the cores with another benchmark (hours of 1.2 to 6.2 s, restarts of 9 to 11), so the new cluster is another, run straight afterwards.

| | New | 604,800 versions |
|---|---|---|
| Hours, s | 0.83, 2.91, 0.48 | 0.94, 0.49, 0.63 |
| Restarts, s | 3.0, 2.9, 2.5 | 2.6, 3.0, 3.4 |
| Live heap after each, MB | 18, 18, 18 | 25, 25, 25 |
| Resident after each, MB | 529, 672, 422. In the disturbed half, 329 to 353 | 806, 693, 800 |
| Live heap and resident memory before them, MB | 29 and 735. In the disturbed half, 21 and 526 | **82** and 1,040 |

The 82 misses "within twice", where the first run had 43. In a run with 200,000 versions, two voters had 58 and 68 MB straight after the small loads, with 17,000 to 19,000 slabs, and one hour's load later the measured voter had 33.
So that figure swings with the last loads. No histogram was taken of the voter with 82.

### The heap was spans

A histogram of a voter with 111 MB had 85 MB of `long[]` and `int[]`, where its two peers had 28. A merged slab with up to 4,096 spans kept them all on the heap, at 24 bytes each, and once more for the second search.
With 256 shards that is up to 50 MB for each such slab in a chain, until a merge takes it past the limit. Hence the swings.

Spans now go to the slab's pages if there are over 64, and they average under 64 strings. An hour's long spans stay on the heap. A group has 64 spans, not 32.
A first draft just changed that constant, and would have misread every slab that was paged already. The size is now worked out from the counts that a slab stores.

The same command, once each, on 3 cores of a busy Xeon. A new cluster's voter had 28.4 to 28.8 MB.

| | Before | Short spans paged | And groups of 64 |
|---|---|---|---|
| All three voters as the last hour ends, MB | **111**, 52, 52 | 63, 59, 59 | 49, 48, 47 |
| The benchmark's voter, a moment later | 43 | 51 | 49 |
| After a restart | 26 | 33 | 25 |
| Hours, s | 1.42, 1.32, 1.03 | 1.34, 1.23, 1.00 | 1.11, 0.92, 0.85 |

In the second run each voter had 16,300 versions since its last snapshot, and in the others 4,700. That is about 7 MB, so the last column may reach 56.
The hours show no cost, but the machine grew quieter from run to run.

## Wrong guesses

- Half of a catching-up node's samples were the codec's, on `Change`. Sending its segments as columns took that to a quarter, but the ageing only from 1,230 core-seconds to 1,100, in single runs. Each version is fetched several times, by `Repair` and by `Shards.follow`.
- A draft that a crash left was deleted only by the next seal. The simulator found it.

## Next

- Rebuilding an aged node is bound by its versions, not its bytes: seven minutes for 240 MB on each of three nodes. Fetch each window once.
- Nodes keep about a byte of heap for each segment, in their two copies. With hundreds of new strings in each load, and all shards on each of three nodes, a week would be about 120 MB. That is worked out, and would be more than twice a new node's heap.
- The hashes of load ids grow by 126 MB a year at a load a second. Tiered index files would bound that.
- `Backup` holds every version's record in memory.
