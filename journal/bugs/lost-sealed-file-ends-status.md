# A lost sealed file ended status

**Found by** an independent tester (a model). Case: `lost-sealed-file-ends-status`.

**How it showed.** `status` had no nodes, and `create` failed, while loads went on.

**Cause.** The report read the last 49 versions' sizes from the files.

**Fix.** They are kept in memory.

**Test.** `LostSealedFileTest.statusAndCreateGoOn`.

**Cost.** After a restart the status page's growth starts at the last sealed version.
