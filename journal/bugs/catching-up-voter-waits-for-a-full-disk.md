# A voter that was catching up waited for an entry that only full disks had

**Found by** the simulator: seed 3280 at 789e9b74, "two calm minutes left [no load into ids]".

**How it showed.** One voter of five had just restarted, and its gate was open, but it had yet to get the last entries. Then the disks of the leader and of one other voter filled. The three sound voters elected nobody for as long as those disks were full.

**Cause.** Every survey moved the gate's floor to the best log, so that the floor would sink if that log was lost. But it rose too. The leader had appended an entry that it could not save, and a voter with a full disk sends nothing. The restarted voter then refused every candidate that lacked that entry. The rule was in 0.6.0 too.

**Fix.** The runs that set the floor never raise it. The floor stands for what the voter may have acknowledged before its start, and the first steady round covers all of that. It still sinks, and it is still set afresh when other runs answer, since a voter that comes back may have a better log.

**Test.** `DiskTroubleTest.aVoterThatIsCatchingUpDoesNotWaitForALaterEntryThatOnlyAFullDisksVoterHas`.

**What is left.** A voter that restarts after the disk has filled can't tell that entry from one that it has forgotten, and waits. `status` names the full disk.
