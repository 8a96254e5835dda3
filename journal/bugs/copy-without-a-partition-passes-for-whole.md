# A copy that lacked a partition passed for whole

- **Found by:** An independent tester (a model).
- **Showed as:** Half of the users were counted, though the top manifest named the partition. So with a copy that lacked the last id's manifest.
- **Cause:** Readers ignored a manifest's list of folders, and missed manifests only if all had gone.
- **Fix:** A folder that is read whole needs a log in each folder that its manifests name, and each manifest that its last entry publishes.
  An earlier id that is deleted with its manifest is still not missed. Nor is an hour that was its own `--out`: nothing names it, so an
  expired hour and one that was not copied leave the same files.
- **Test:** `WholeOutputsTest.aPartitionThatHasGoneIsMissedUntilItIsForgotten` and `aCopyNeedsTheManifestThatItsLogNames`.
- **Cost:** A partition that is deleted whole needs `forget`.
