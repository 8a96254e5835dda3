# A stopped catalog left an old copy of the record as it was

**Found by** seed 668 at d236f994, in `HistoriesDrill`.

**How it showed.** A restore of the disks lost a whole dictionary. The operator resumed another, which confirmed code 5. The witness's record then went back to before that `resume`, and a new leader ran for nine seconds with the witness up. Then the disks went back too, `resume --after 4` passed, and code 5 was given again.

**Cause.** The old record did not say that the lost dictionary had been given up, so the new leader stopped everything again. A catalog with nothing open writes nothing new to the witness, since it may be the old one and yet be put aside. Here the record was the old one, and so code 5 stayed on the disks alone.

**Fix.** The voters already remember [how far the record has been](../fence.md#a-witness-that-has-gone-back). A leader that finds it behind that writes its whole entry, stopped or not (`Consensus.hasSeenPast`). A record that has never gone back is never behind, so no other run changes.

**Not chosen.** The promise excepts a witness that goes back along with the disks, so the check could have excused this. But the cluster had the time and the evidence to mend it. Sparing the second stop would have covered only this one reason for a stop.

**What is left.** The second stop still needs its `resume`. If the disks go back before any leader has written the record again, or the leader's disk never heard of the later record, nothing tells of the code.

**Test.** `OldRecordTest`, with a planted bug.
