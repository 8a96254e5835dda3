# Nodes that ran through a restore blocked `resume`

**Found by** two independent testers (models), on real processes. Cases: `running-holder-blocks-resume`, `unnamed-running-node-blocks-resume`.

**How it showed.** The voters' `catalog/` was restored from before some moves, while other nodes ran on. `resume` was refused until they were restarted. It named the old holders, but not the nodes that had the strings.

**Cause.** A running node kept the lost placement until a `resume`. So an old holder didn't fetch its shards, and a new one didn't offer them as having left. A repair also aimed at the newest version that the node had seen, which the catalog lacked.

**Fix.** A node does what a restart would. It takes a stopped catalog's placement if that has a lower revision, and aims at its head. Shards that leave are kept, and nothing is deleted, until the catalog is trusted and a holder has read them from its disk.
It takes the placement afresh from the first leader that it trusts again, since the newest folders may have been put back.

**Test.** `MovedShardsTest.aDrainedHolderThatRunsThroughARestoreLetsResumeGoOn`, `norAnyRestartOfTheNodesThatRanOn` and `itsClusterKeepsEveryStringForTheNewestCatalog`.

**Cost.** Such nodes fetch shards for a catalog that may yet be put aside, as restarted ones do. A node of an earlier release still needs a restart.
