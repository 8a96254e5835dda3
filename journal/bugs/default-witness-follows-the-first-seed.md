# The default witness followed the first seed

**Found by** an independent tester (a model). Case: `default-witness-follows-the-first-seed`.

**How it showed.** Restored nodes with their seeds in another order looked in an empty folder, and gave a code again.

**Cause.** The folder is named after the node's first seed.

**Fix.** A cluster's entries are read from every seed's folder that has some. One folder for all would grow with every test cluster, and be listed at each commit. A copy at other ports is still a cluster of its own, and stops as a copy.

**Test.** `WitnessOptionTest.onLoopbackARestoreAndASecondInitShowWithNoOption`.

**Cost.** Each new leader lists the seeds' folders once.
