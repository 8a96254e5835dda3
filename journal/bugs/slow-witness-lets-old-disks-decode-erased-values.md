# Old disks decode erased values while the witness is slow

**Found by** an independent tester (a model), with MinIO behind a proxy that held each request for 0.5 s.

**Showed as** erased values in answers for about 3 s, after every node's folder was restored. The witness was whole, and answered every request.

**Cause.** A new leader waited 1.5 s for its first listing of the erasures, took one that had not ended for an empty one, and granted a full lease.
Its first round against the witness got the same 1.5 s, and even that adds only the last list. The manual excused restored disks that "can't read" the witness, and a timeout can't tell that from a slow one.

**Options.**

- A longer wait only moves the fault.
- Every new leader could have to read the witness. That is safe, but any election during an outage of the witness would end decodes.
- The new leader could go by its own process's last look. That is wrong: it may have been cut off during an erasure, whose two voters then come back with old disks.
- One reading could do for the leader's whole term. That was built first, and its own test failed: a paused leader woke to two voters that had gone back to its term, and so led on.

**Fix.** Each lease to decode needs the word of most voters (`DecodeLeases`). A voter tells in its health whether, since it rejoined, it has found nothing in the witness that its catalog lacked.
Whatever was confirmed since is on a majority, and so with one of those processes, which lets nobody lead without it.
Without that word, and for a stopped dictionary, the leader must have judged a witness that has the catalog's label, and the lease runs from its last listing, as a standby's does. The excuse has gone from the manual.

Four smaller holes of the same kind are closed with it:

- A later listing of an unmounted folder no longer takes the place of a sound one.
- A stopped dictionary decodes nothing while the listing lacks a list that the record names, since it may lack earlier ones too.
- A `resume` first notes the lacked lists in the catalog, for a next leader that can't read the witness.
- A lease that a node takes from the witness names the lists that are marked as lost, as the leader's does.

**Cost.** After most voters restart while the witness is down or missing, decodes wait for it. A stopped dictionary decodes only while the witness can be read, and a copy with another witness only after its `resume`.
A dictionary that has given up a list which is marked as lost decodes only while there is a leader.

**Test.** `StoppedDecodesTest`: `aSlowWitnessIsNotTakenForOneWithNoLists`, `oneVoterThatHasRunOnDoesNotVouchForTwoOldDisks` and `aLeadersRestartWhileTheWitnessIsAwayStopsNoDecodes`. `LostErasuresTest.evenForANodeThatHearsNoLeader`. All but the third have planted bugs.
Two tests had required decodes after a restart of every node without the witness, which can't be told from this bug. One now requires the refusal, and the other takes the witness from a cluster that runs on.

## An answer that waited out a pause

A second reader (a model) found that the word could be stale. A leader was paused while the answers to a pulse were on their way. The others erased, and went back to old disks with the witness down.
The leader woke, took those answers for new ones, and granted a lease before its next pulse was answered. The erased value decoded in the simulator.

A voter's word now ages from when it was asked for (`Pulses.recentHealthAt`). `StoppedDecodesTest.norDoAnswersThatWaitedOutItsPause` has a planted bug.
The word lasts for six pulses, which is 1.5 s in a small cluster, or a little longer in a rest. So it rests on the leader's clock, as the lease does. To need no clock, it would have to travel in the log's own roll call, which was not built.
