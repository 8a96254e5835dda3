# A backup of running nodes lacked old strings

**Found by** an independent tester (a model), on real nodes.

**How it showed.** Every node's `data/` was copied slowly, after the catalogs as the manual said, and one load arrived meanwhile. The backup could never be resumed.

**Cause.** A shard's holders merge the same files after the same load, and delete them. A copier that has listed the folder gets neither those nor their merge.

**Fix.** The manual's recipe links the files first, which never change once they have their names, and repeats that until the folder's listing is the same afterwards.
The case passes with its two lines of copying changed to that. Keeping merged files for a copier that no node knows of would need a time limit, and double the space.

**Test.** `OldCatalogTest.aBackupOfRunningNodesCanBeResumedThoughTheirFilesWereMergedMeanwhile` shows what the recipe rests on. No code had to change.

**Cost.** The links hold the space of merged files until the backup is done.
