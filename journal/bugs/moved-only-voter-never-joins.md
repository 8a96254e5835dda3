# An only voter that had moved led, but never joined

**Found by** an independent tester (a model), on real processes. Case: `moved-only-voter-never-joins`.

**How it showed.** The voter of a cluster with one seed was started at a new address, as the manual says. After `give-up` it led, but `status` called it down, and its shards took no loads. Nothing was lost.

**Cause.** A node looks for the catalog at its seeds, and at the voters that pulses name. Both its seed and its own pulses had its old address.

**Fix.** A node that leads adds its own address to those at which it looks.

**Test.** `VacatedSeatTest.anOnlyVoterThatHasMovedJoinsItself`.

**Cost.** None.
