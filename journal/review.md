# What reading the code found

**Problem.** The simulator and the fault check passed, but neither interrupts a library's thread, runs a JVM out of memory, or has hundreds
of writers. So a model that had not written the code read `core`, `client`, `storage`, `server` and `consensus` against the promises. It found
no way to a wrong or doubled code under the faults that are survived. It did find these, and each now has a test.

## Loads that committed without some of their rows

| Cause | Cure |
|---|---|
| An interrupt ends the wait for a wave's threads, but not the threads. They found the wave's list cleared, and sent empty pieces with valid numbers. If the withdrawal was then lost, the load committed | They get their own copy of the list (fa22e43) |
| A stream that was interrupted while it waited for another's wave lost its chunk, and could then be ended | That failure fails the run (e633e17) |
| An `Error` in a wave dropped its rows, and a caller could carry on | The rows are counted again before the last wave |

The count covers any such loss. The second cure stays because it fails sooner, and names the cause.

`Scheduler.parallel` still returns on an interrupt while its threads run on. Waiting for them would be the general cure for the first row. It
was not tried: they would have to be interrupted too, or a cancelled writer would wait for its calls to time out.

## Staging without a bound

Each worker unpacks a slice from every writer at once. 500 writers ended a node with a 512 MB heap and 8 cores, though one merge alone would
have fitted. Merges that need more than a worker's 24 MB now take turns within a quarter of the node's memory, and smaller ones don't wait
(4827df6). No other design was built, and what the turns cost was not timed. One shard's merge must still fit in the heap.

A lack of direct memory or threads doesn't end the process, and it left the staging pass running for ever. The pass now fails, and is tried again.

## Three more ways to run a node out of memory

The reading only suspected these. All three were then shown on `93d5aea`, with three node processes of `--memory 256m` (a heap of 160 MiB).
Heaps are from `jcmd GC.class_histogram`, and resident memory is the highest `RssAnon` of any node, sampled twice a second. Each ran once.

| | The run | Before | After |
|---|---|---|---|
| Drops | Two loads of 48 million numbers at once, half of them shared | Both committed. All three nodes ran out of heap, **and again at the next start** | 20 MB of live heap, 6.4 of it for the drops. The dead cluster's folders started, and passed `verify` |
| Pieces | 192 million rows from 8 writers of 128m, into 8,192 shards | The heap filled at 567,000 slices. The load timed out, and the heap stayed full until the node was stopped | Refused at 136,000 slices, with 53 MB live. A small load committed beside it. Writers of 1g then loaded the same rows |
| Many loads | 48 loads of 500,000 hex ids at once, with each node's direct writes slowed to 20 MB/s by a preloaded library | One node ran out of heap, and restarted well. 444 MiB resident, 36 s | None did. 343 MiB, 35 s. 96 loads took 378 MiB |

**Drops.** Random drops of half a slab leave a run for every four strings, at 16 bytes each. A start works them out again, so it died
again. `Survivors` keeps a bit for each string and a count for every 512. It is used when over one string in 128 is dropped; below that,
runs are smaller. That is 30 times less, but not a bound. A bound would need the drops on disk, which is another stored format.

**Pieces.** They cost about 240 bytes a slice, and only many shards make that matter: 48 million rows from a writer of 64m made 7,310
slices on a node with 256 shards. Spilling the records would be a large change for a case that more memory for the writers cures, so the
load is refused (`Allowance`). It may hold four times what it leaves free, since a plain limit would refuse every other load too. The
limit is cautious: on these voters it is a quarter of what filled the heap.

A writer keeps a record of each piece too, and nothing bounds that. Four writers of 128m, with 48 million rows each into 8,192 shards,
ended with "Out of memory" before the nodes had filled.

**Many loads.** The guess was direct memory, but the heap went first. Each load had its own merging threads and its own replies of 2 to 3 MB from
the other replicas, all waiting for the disk. Now all loads share twice one load's merges and backlog, and a sixteenth of the memory for
replies (`Copying`). The three were changed together, and not measured apart. Two simpler designs were rejected on paper:

- A limit on loads that stage at once can deadlock, if two nodes admit different loads and each waits to copy from the other.
- A turn for every copy would be held while the server has nothing yet, so loads that are still reading would hold up small ones. So a
  request names its share of the bytes, and takes a turn only when the server says that a larger extent is ready.

The hour is no slower. `bin/bench hourly --scale 0.2 --dictionary 10000000 --hours 4`, in turns on a busy machine, gave medians of 1.58,
1.40 and 1.45 s before, and 1.45, 1.47 and 1.41 s after. The worst hours were 1.94 and 1.72 s.
