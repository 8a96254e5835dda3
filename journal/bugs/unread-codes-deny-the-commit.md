# A failure to read a stream's codes said that nothing was committed

**Found by** an independent tester (a model), as a lead. A test with a failing disk then showed it.

**How it showed.** After `commit()`, `RowStream.nextCodes` threw the disk's own kind, or `UNAVAILABLE` on an interrupt. The manual says that every kind but `OUTCOME_UNKNOWN` means that the run committed nothing.

**Cause.** Only `Dictionary.load` changed the kind. A caller with its own streams got the bare failure.

**Fix.** A load's streams change it themselves.

A contribution's `fetchCodes` and streams keep their failures' own kinds (crew-codes-deny-the-commit, by another tester, a model). Only the manual was changed for that: the caller must hold a committed
ticket to make those calls, and needs the kind, such as `HALTED`, to know what to do.

**Test.** `OutcomeTest.norAreThoseOfAStream`, in the server's module.

**Cost.** None.
