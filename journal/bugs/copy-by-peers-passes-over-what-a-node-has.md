# The copy by peers passed over what a node had

- **Found by:** an independent tester (a model), in 3c2913f3. No release has it.
- **Showed as:** A node that had lost one old pack file also copied the later loads, which it still had, and filled a disk that was three quarters full. A node that had missed one load, and restarted with no leader, refused a version that it had whole.
- **Cause:** A peer's list ended only at merged slabs, and large loads stay staged. A shard whose digest differed from the head's was called behind where it stood, before its quiet versions.
- **Fix:** The list also ends where a staged segment was checked. A different digest decides nothing, and the shard walks the records to the segment that it lacks.
- **Test:** `LongHistoryTest.aNodeThatLostItsOldFilesCopiesNoLaterLoadThatItHas` and `aNodeThatMissedALoadServesTheVersionBeforeWithNoLeader`. Both of the tester's scripts pass.
- **Cost:** A shard that lacks something reads the records of its last quiet stretch, as in 0.7.0.
