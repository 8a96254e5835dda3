# A replaced process counts as a replica

**Found by** an independent tester (a model), on real nodes that go by host names.

**How it showed.** A machine was cut off, and replaced under its name at another IP address. The cut healed, and the old process ran on. A new leader reached it over a connection that had lasted, and counted its copies,
while the replacement got nothing and `status` was clean. With one node down, a load was confirmed on one of the cluster's disks, and was lost with that.

**Cause.** A request named only the cluster and the node's id, which both processes had.

**Fix.** The topology names [the process that last joined](../identity.md#a-process-that-outlives-its-place). Any other refuses, and exits.

**Test.** `ReplacedProcessTest`, with an empty folder and with a copy.
