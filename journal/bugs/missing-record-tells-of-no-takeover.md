# A missing record told of no takeover

**Found by** an independent tester (a model), with real processes.

**How it showed.** A held original's mount of the witness was gone, which left an empty folder. Its standby was resumed, and loaded a value. The original still gave its old "latest", and an `erase` of that value exited with 0 as not found.

**Cause.** Both read the cluster's record for evictions, and took an absent or damaged one for a blank one.

**Fix.** The quick read vouches only if the record is there, with the catalog's label (`WitnessRound.readsNoNews`). Otherwise the request needs a whole round that began after it and found the witness up.

The other readers of the witness were then checked:

| Reader | With the record missing |
|---|---|
| A round, a follower's look, and the fence | They already needed the record and its label. |
| The leader's listing of erasures | It already needed the label. |
| A node's lease from the witness | An empty witness gave none. But a node went by a relative's record, as a cluster that has just moved must, even if its own had been lost or damaged. It now does so only while the witness has no file of its cluster. That was found by reading. |

**Test.** `RivalsTest.aHeldOriginalThatFindsNoRecordVouchesForNothing`, with a planted bug, and `TidingsTest`.
