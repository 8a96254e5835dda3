# Suspicions that have not been reproduced

From independent testers and from those who wrote the fixes (all models). Each was read from the code, or seen once by hand. None has a test.

## Losses and wrong answers

- Two restores from one backup use the same ids for attempts. A paused writer that meets its old id might commit without the strings that it found in the lost history.
- A first load into a dictionary with one replica may commit between `bringsTheOnlyCopies` and the `Admit`.
- A replay may clear the claim of a failed `--overwrite`, and a live part whose day is forgotten drops its claim.
- In Spark, recursive CTEs and `inline(array(struct(…)))` keep only a union's first mark (seen once).
- With no kind, hex of 8 digits whose leading zeros were dropped gets second codes (seen once).
- A new export with an old time of change, under the names of a failed load's files, passes for that load's retry.

## Crashes, hangs and untrue signals

- `create` counts only the nodes that are there. Hundreds of busy dictionaries, a smaller node that joins later or a drain can still fill a heap, and so can one shard's new strings from many hundreds of writers.
- A caller at just over 8 KiB a second can slow loads on a small node. The gateway can't tell that a JSON caller has gone.
- Under a user's quota, which does not show as free space, `status` may say that loads can commit.
- A `chown` of an overlay's lower layer halted a cluster for no reason (seen once).
- A reader that may not share its survey could read a whole upgraded dictionary at each `encode` that misses.
- Voters keep about 80 bytes a version.
- A move of the whole cluster in which one voter keeps its address, and is not among the new seeds, gave it another identity than the rest (seen once).
- A first-release cluster with a moved voter waited for `give-up` after the upgrade (seen once, before [a fix](move-in-a-full-stop-needs-give-up.md) that may cover it).
- A relay's cache might hand a lost placement back to a node that has dropped it.
- A merge may fail if all of its shards leave meanwhile. `OtherCopies.has` can hold up repairs for 30 s on a paused holder.
- `Headroom` counts logs that were set aside, and a `catalog/` on another disk, against the data's disk.
- If a load and its correction of options both fail, and are retried in order, the correction can need `--overwrite` (seen once).
- Two loads that retry a failed batch file by file, at the same time, each leave its word. One more run clears it.
