# One paused voter of a lost history overruled the restored voters

**Found by** an independent tester (a model), on real processes. Cases: `paused-voter-stops-the-restored-voters`, `paused-voter-outlasts-two-restores`.

**How it showed.** A voter that was seated after a backup was paused while the others were restored and resumed. It woke, and answered from the lost catalog while `status` was clean. At the next election it won, and two sound voters stopped for good.
In the simulator it was worse: if it had been the leader, or had a later snapshot, it replaced their logs without a word.
A voter that was given up in its sleep did the same, if the lost history had leapt further in terms.

**Cause.** Forks were checked only at the gate, which it had passed long ago, and it had the latest term. A snapshot was held only against the index of the last committed entry.

**Fix.**

- Each of Raft's answers names the voter's last committed entry. It counts for no election and no barrier of a node whose log lacks that.
- A snapshot replaces no log whose committed entry its terms lack.
- A voter that is overruled refuses, and stops only if that leader lasts 5 s. One of a lost history resigns within 2 s.
- A voter with no leader shuts its gate again if most of its own voters, or of another roster of several, run on forked logs that don't name it. It is then as after a restart, and `status` names it.
  At first a majority of any roster was enough. A tester showed that a restored only voter then shut the gates of a sound cluster (case: `restored-only-voter-shuts-sound-gates`).
  Then only its own roster counted, [which was too little](sleeper-keeps-sound-voters-from-electing.md).

**Test.** `StrangersTest.norDoesAVoterThatSleptThroughARestore`, `norOneThatWasGivenUpInItsSleep` and `aFormerOnlyVoterThatHasGoneOnAloneShutsNoOtherGate`.

**Cost.** A field that earlier releases skip, so a sleeper of an earlier release can still be elected. One that wakes as leader costs an election. If the history that runs has one voter, a sleeper's gate stays open: it can't be elected, but pinned reads through its address may fail until it is restarted.
