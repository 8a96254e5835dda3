# A failure to read a stream's codes said that nothing was committed

**Found by** an independent tester (a model), as a lead. A test with a failing disk then showed it.

**How it showed.** After `commit()`, `RowStream.nextCodes` threw the disk's own kind, or `UNAVAILABLE` on an interrupt. The manual says that every kind but `OUTCOME_UNKNOWN` means that the run committed nothing.

**Cause.** Only `Dictionary.load` changed the kind. A caller with its own streams got the bare failure.

**Fix.** A load's streams change it themselves. So do a contribution's streams and its `fetchCodes`, which the first fix missed (crew-codes-deny-the-commit, found by another tester, a model).
A read that has failed can be tried again, where it threw a bare `IllegalStateException`.

**Test.** `OutcomeTest.norAreThoseOfAStream` and `norAreThoseOfAContribution`, in the server's module.

**Cost.** The failure's own kind, such as `HALTED`, is now that of its cause. `LostHistoryTest` looks for it there.
