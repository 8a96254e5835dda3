# An old record keeps a dropped dictionary's highest code

**Found by** seed 427, while [a rule for replaced voters](replaced-voter-makes-a-second-majority.md#a-smaller-rule-tried-and-not-merged) was tried.

**The bug needs neither that rule nor a replaced voter.** If the witness's record goes back, a dictionary that has been dropped since kept the old copy's highest code for good.
At commit 68a0d1f0, `bin/simulate replay 427` shows it in `HistoriesDrill`:

| Second | What happens |
|---|---|
| 79.6 | The drill copies the record, which has `a` up to code 14. A load then confirms code 15 for `value-25`. |
| 81.7 to 81.9 | The voter n0 loses power, and `a` is dropped. The leader n1 loses power, and n2's disk and the record go back to the copy. n0 starts, and the two rightly wait for n1. |
| 112.6 | n1 is back and leads, with the whole log. |
| 122.0 to 122.6 | A new `a` is created, and a load into `b` is confirmed. So the record has been written again, but it still has the old `a` only up to 14. |
| 122.7 | Every disk goes back to a snapshot in which the old `a` has one code. |
| 124.2 to 128.8 | Loads stop, and `resume` advises code 14. After it, `value-28` gets code 15. |

**Cause.** A leader writes a live dictionary's head from its catalog, which mends an old record. For a dropped one, `WitnessRound.toCarry` and `entryAfter` only marked what the record already had as dropped (`Reached.asDropped`).
The catalog knew better, in `Dropped.highestCode`, but that was never written. [The fix for a stopped catalog](stopped-catalog-leaves-an-old-record.md), 3a5d4856, doesn't help: here the leader did write.

**Without the rule.** A script on `OperatedCluster` gave a code twice at b1d08c99, which has that fix. It has a second dictionary, and takes these steps:

1. Load code 1 and copy the disks. Load code 2 and copy the record. Load code 3 and drop the dictionary.
2. Restart every node on its newest disk, with the old record. Load into the second dictionary.
3. Put the old disks back, and resume after code 2. The next load gets code 3 again.

Without the drop, or without the old record, that `resume` is refused.

**The check is right to fail.** [The promise](../../docs/promises.md#old-and-lost-disks) excepts a witness that goes back, so it is not broken. But as with the stopped catalog, the cluster had the time and the evidence to mend the record.

**Seed 3810 shows it too.** The record is copied with `a` up to code 2, code 3 is confirmed, and `a` is dropped. The record goes back, and from second 70 n0 leads with the whole log and marks `a` as dropped, still at 2.
At second 80 the disks go back, `resume --after 2` passes, and code 3 is given again. From 3ba5d225 until the fix, `SimulationTest` expected exactly that failure of that seed.

**Fix.** A drop leaves the dictionary's whole record in the catalog: its head, eras, resumes, name, rule, hold and last erasure (`lastOfDropped`, in format 6). Every write adds that record if the witness tells less, in place of the earlier ones of its history (`DroppedRecords`).
So the rule doesn't ask whether the witness has gone back, and it fills a new witness too, [with one exception](#what-it-cost). A stopped catalog does the same for its final drops. Live dictionaries needed nothing, since every write renews their records.

The record is of the last version that the catalog had noted as witnessed. So that this covers every confirmed load, a version is no longer confirmed if a drop came between its write and its note.

| Not chosen | Why |
|---|---|
| Raise the entry to `Dropped.highestCode`, with no version | Forks are told by eras, so older disks with more codes than the old record would look forked, and could not be resumed. It also mends no rule, hold or erasure. |
| Keep the head at the drop | An original that a standby has taken over may have committed one load more. Word of its codes would stop the standby. `RivalsTest.itsDropTellsOfNoCodeThatItNeverConfirmed` shows that. |
| Mend only when the voters know that the record was further | A voter can have the whole log and lack that knowledge, and a new witness has no position to compare. |

**Test.** `OldRecordTest` has the script above, one in which the old record lacks the dictionary, and one that compares the mended record with the original, field by field. All three failed without the fix. Two bugs are planted.

**What is left.** The promise still excepts a witness that goes back, and these cases need that:

- The drop was made under format 5, which kept only the highest code. A record made from that is in no history, so it could stop the live copy that had replaced the dropped one. That was reasoned out, and not tried.
- The codes are from a history that this catalog had itself lost, and has not been resumed after. It has no version of them to write.
- The disks go back before any leader has written the record again.

## What it cost

A tester (a model) rehearsed a restore in a second cluster with a witness of its own, loaded three values, and dropped it. That cluster later took the original's witness, and wrote the rehearsal's record there. The original was only two codes on, so it stopped until a `resume --after`, which 0.6.0 did not need.
After a rehearsal with `--after 1000000`, it had to retire 999,896 codes.
So a catalog that gives up its witness now forgets the records of dropped restores, which may have been rehearsals. A witness that replaces a lost one learns only of dropped originals. `OldRecordTest` has that case too.

That exception [gave a code twice](new-witness-forgets-a-dropped-restore.md), and was taken out. [Floors](old-record-forgets-a-stops-highest-code.md) have since closed the first two cases that were left.
