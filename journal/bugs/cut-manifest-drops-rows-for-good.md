# A cut manifest dropped rows for good

- **Found by:** An independent tester (a model).
- **Showed as:** A source's manifest lacked its last byte. `load` left its rows out with status 0, and no later run added them. `count` answered too low from a cut manifest of the bitmaps.
- **Cause:** Avro's reader takes a cut block for the end of the file, and `LocationFileIO` dropped the length that the manifest list gives. Later runs read only newer manifests.
- **Fix:** Whenever a manifest or a manifest list is opened, its blocks are walked, and its bytes and entries are compared with the metadata's. A list is compared with its snapshot's totals. The first run after the upgrade compares all files, and so adds what 0.7.0 left out. See [the design](../tables-agree-with-their-metadata.md).
- **Test:** `DamagedTablesTest.aSourcesCutMetadataDropsNoRow` and `rowsThatAnEarlierReleaseLeftOutAreAddedByTheNextRun`.
- **Cost:** Each manifest is read twice, once without being decoded.
