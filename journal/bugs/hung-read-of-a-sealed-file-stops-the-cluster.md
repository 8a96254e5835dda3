# A hung read of a sealed file stopped the cluster

**Found by** an independent tester (a model). Case: `hung-read-of-a-sealed-file-stops-the-cluster`.

**How it showed.** The leader's disk hung, and a client decoded an old code. All loads and `status` then failed until that node was killed.

**Cause.** The file was read under the catalog's monitor. Nothing could be proposed, so nothing showed the hung disk.

**Fix.** A reader's query is broken off, and run again once its part has been read outside the monitor (`SealedReads`). Commands that are being applied, and records that have spilled from memory, still read under it.

**Test.** `SealedReadsTest.noReaderOfASealedVersionHoldsTheCatalogWhileItWaitsForTheDisk`.

**Cost.** Such a query runs once more for each part.
