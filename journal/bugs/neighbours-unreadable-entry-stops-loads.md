# An unrelated cluster's unreadable entry stopped all loads

**Found by** an independent tester (a model).

**How it showed.** Read from the code, and then shown by the test.

**Cause.** The search for [rivals](original-goes-on-beside-its-restore.md) failed on any read error.

**Fix.** The error counts only for a cluster that has flagged one of this one's dictionaries, or whose last entry had one.

**Test.** `RivalsTest`: `aNeighboursUnreadableEntryHoldsNothingUp` and `aRivalsUnreadableEntryIsNotPassedOver`.

**Cost.** A rival with no flag, as under 0.5.0, is seen only once a read succeeds.
