# A cut manifest lost old bitmaps for good

- **Found by:** An independent tester (a model).
- **Showed as:** A manifest of a table of bitmaps lacked its last byte. The next run wrote a sound manifest without the days in its last block, which retention had taken from the events.
- **Cause:** As in [the source's case](cut-manifest-drops-rows-for-good.md). The library copies a manifest when a commit removes one of its files, and copied what it had read.
- **Fix:** The check is in the `FileIO`, so it also covers the library's own reads. A table that 0.7.0 has shortened so lists fewer files than its summary counts. It is refused, with the snapshot to roll back to.
- **Test:** `DamagedTablesTest.aTargetsCutMetadataIsNeitherCountedNorCopied` and `filesThatAnEarlierReleaseLostToACutFileAreNamedUntilTheyAreBackOrGivenUp`.
- **Cost:** None beyond the source's case. Once the snapshot before the loss has expired, nothing can bring the days back.
