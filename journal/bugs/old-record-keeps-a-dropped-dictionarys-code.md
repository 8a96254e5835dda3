# An old record keeps a dropped dictionary's highest code

**Found by** seed 427, while [a rule for replaced voters](replaced-voter-makes-a-second-majority.md#a-smaller-rule-tried-and-not-merged) was tried.

**The cause is an open bug that needs neither that rule nor a replaced voter.** If the witness's record goes back, a dictionary that has been dropped since keeps the old copy's highest code for good.
At commit 68a0d1f0, `bin/simulate replay 427` shows it in `HistoriesDrill`:

| Second | What happens |
|---|---|
| 79.6 | The drill copies the record, which has `a` up to code 14. A load then confirms code 15 for `value-25`. |
| 81.7 to 81.9 | The voter n0 loses power, and `a` is dropped. The leader n1 loses power, and n2's disk and the record go back to the copy. n0 starts, and the two rightly wait for n1. |
| 112.6 | n1 is back and leads, with the whole log. |
| 122.0 to 122.6 | A new `a` is created, and a load into `b` is confirmed. So the record has been written again, but it still has the old `a` only up to 14. |
| 122.7 | Every disk goes back to a snapshot in which the old `a` has one code. |
| 124.2 to 128.8 | Loads stop, and `resume` advises code 14. After it, `value-28` gets code 15. |

**Cause.** A leader writes a live dictionary's head from its catalog, which mends an old record. For a dropped one, `WitnessRound.toCarry` and `entryAfter` only mark what the record already has as dropped (`Reached.asDropped`).
The catalog knows better, in `Dropped.highestCode`, but that is never written. [The fix for a stopped catalog](stopped-catalog-leaves-an-old-record.md), 3a5d4856, doesn't help: here the leader did write.

**Without the rule.** A script on `OperatedCluster`, which was not kept, gave a code twice at b1d08c99, which has that fix. It has a second dictionary, and takes these steps:

1. Load code 1 and copy the disks. Load code 2 and copy the record. Load code 3 and drop the dictionary.
2. Restart every node on its newest disk, with the old record. Load into the second dictionary.
3. Put the old disks back, and resume after code 2. The next load gets code 3 again.

Without the drop, or without the old record, that `resume` is refused.

**The check is right to fail.** [The promise](../../docs/promises.md#old-and-lost-disks) excepts a witness that goes back, so it is not broken. But as with the stopped catalog, the cluster had the time and the evidence to mend the record.

**Seed 3810 shows it too.** The record is copied with `a` up to code 2, code 3 is confirmed, and `a` is dropped. The record goes back, and from second 70 n0 leads with the whole log and marks `a` as dropped, still at 2.
At second 80 the disks go back, `resume --after 2` passes, and code 3 is given again. There was no time for the fix, so `SimulationTest` expects exactly that failure of that seed, and judges every other as before.

**A fix, not built.** The leader should raise a dropped dictionary's entry to the catalog's highest code, and add one if the old record lacks that dictionary. `Dropped` has no head, so the entry needs a way to give a code without a version.
