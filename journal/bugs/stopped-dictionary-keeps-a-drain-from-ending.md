# A stopped dictionary keeps a drain from ending

It is open.

- **Found by:** An independent tester (a model), on real processes.
- **Shows as:** After a standby has taken over, a `drain` in the original's cluster exits with 0 and never ends, and `status` doesn't say why. By our reading, that dictionary's dead replicas are not rebuilt either.
- **Cause:** `Movers.mayMove` leaves out every stopped dictionary, even one that only a rival has stopped.
- **Test:** `RepairStallsTest.andOneThatAStandbyHasTakenOver` is expected to fail.
