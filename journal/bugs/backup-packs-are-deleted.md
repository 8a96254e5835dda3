# A node deleted the backup's files that were to mend it

- **Found by:** An independent tester (a model), reading the code.
- **Showed as:** With one replica and a rotten merged file, the manual's cure is to add a backup's packs. If they were from before the
  merge, the node deleted them at its start.
- **Cause:** A restart forgets damage, so the merged slab looked whole and made the older files needless.
- **Fix:** A slab that was found on disk makes another needless only once it has been read back since the start
  (`ShardHolding.haveBeenRead`, `PackCheck.readReplacements`). The same holds before a file that can't be read is deleted.
- **Test:** `OnlyCopyTest.aBackupsOlderFilesMendADamagedMerge`.
- **Cost:** After a crash between a merge and the deletion of its inputs, the node reads those shards once in the background, and keeps the
  inputs until then.
