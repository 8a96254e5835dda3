# An original gave the codes of a busy cluster's dropped restore

**Found by** an independent tester (a model).

**How it showed.** A second cluster restored, loaded and dropped a dictionary, and stayed busy with another. The distant original came back, and gave the same code.

**Cause.** The drop deleted the [flag](busy-neighbour-stalls-a-shared-witness.md) that makes others insist on reading an entry.

**Fix.** Flags stay.

**Test.** `RivalsTest.aBusyClustersDroppedRestoreIsNotMissed`.

**Cost.** The original's cluster [waits](unread-rival-holds-up-all-loads.md) while it can't read the other, until an operator moves the flag away.
