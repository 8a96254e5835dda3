# A busy leader starves a fence

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** With five voters, one of them down, a witness 200 ms away and ten streams, a restarted voter stayed out for 15 to 30 s.
- **Cause:** A fence reads the record and then swaps it, which takes longer than the gap between the leader's writes. Nothing asks the leader to make way.
- **Test:** `LargeClusterStallsTest.alsoBesideABusyLeader` is expected to fail.
