# A replaced process counts as a replica

**Found by** an independent tester (a model), on real nodes that go by host names.

**How it showed.** A machine was cut off, and replaced under its name at another IP address. The cut healed, and the old process ran on. A new leader reached it over a connection that had lasted, and counted its copies,
while the replacement got nothing and `status` was clean. With one node down, a load was confirmed on one of the cluster's disks, and was lost with that.

**Cause.** A request named only the cluster and the node's id, which both processes had.

**Fix.** The topology names [the process that last joined](../identity.md#a-process-that-outlives-its-place). Any other refuses, and exits.

**Test.** `ReplacedProcessTest`, with an empty folder and with a copy.

Its test of a replaced voter once required the exit within 2 s of a load. That was luck: it held in 4 of 16 seeds at 7bd068d9, and in 3 at f9c01c1c. In the others the process ran on for about 6 s, until it joined again by itself.
With clients that still reach the old process, the load takes that long too, and so hides the wait. Both cases are now tested, and the 9 s that they get run from when the process wakes. That is a looser limit than the first, which the product never kept.
