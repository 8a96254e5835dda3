# No seed delivered a `ProveKept` late

**Found by** CI: all 4,000 seeds of `SimulationTest` kept the promises, and the test failed all the same. The fault was the simulator's.

**Cause.** Each kind of message that any seed sends must also arrive minutes late in some seed. `resume` sends `ProveKept` only for a shard that no holder proves, which no drill arranged. It was still sent by accident,
but a third of the seeds keep messages, and only an eighth of those (half, after lost history) ended by delivering them late. Every change to a server drew that lot again.

A wrong guess: that a change to repairs had made the path dead.

**Fix.** Every seed that keeps messages ends by delivering them late, and surely one of each kind. So a new kind needs no luck beyond being sent. Half of the `SnapshotDrill`s first restore the disks
without their strings, and `resume` must be refused. `PausedWriterDrill` reaches what was the rarest `Case`. The storms are as they were, and a seed has 12% more events.
`bin/simulate run` now lists the seeds for every requirement, the rarest last.

| Seeds in 1,000 | Before (from seeds 1 to 2,000) | After (1 to 1,000) |
|---|---|---|
| A late `ProveKept` | 0 | 12 |
| A late `Recheck` | 4 | 30 or more |
| A late `Drain` | 4.5 | 25 |
| `PAUSED_WRITER_WAKES_AFTER_THE_COMMIT` | 6 | 46 |
| `LOST_DISKS_OF_MOST_VOTERS_HALT_LOADS`, unchanged and now the rarest | 12.5 | 9 |

**Again with `ReadList`.** None of 400 seeds sent it, since a node asks the leader for an erasure's list only when it can't read the witness. A suite would have sent it a few times, and perhaps never in a seed that keeps messages.
So in half of the seeds a follower's first read of a list now fails. This adds a fault, and takes none away.
