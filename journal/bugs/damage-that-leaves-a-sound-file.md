# Damage that leaves another sound file is not noticed

- **Found by:** independent testers (models)
- **How it showed:** A cut list loads without its last ids, a changed id gets a code for good, and a changed bitmap is counted.
- **Cause:** These formats have no checksum and no mark of their end.
- **Fix:** None is possible. The damaged file has every byte of a sound one, so whatever refused the one would refuse the other. A manifest, a codec's checksum or Parquet's
  catches each of these, and they are checked wherever they exist. [Other such pairs](no-fix-is-possible.md) follow from the same argument.

| The damage | The sound twin | `SameBytesTest`, expected to fail |
|---|---|---|
| A cut between rows | A shorter list | `aFileThatIsCutBetweenRowsIsRefused` |
| A pipe's writer dies | It finishes: the reader gets the same end of file | `soIsAPipeWhoseWriterDies` |
| `bob` becomes `cob` in Parquet with no page checksums | DuckDB's file of `ann`, `cob` and `eve` | `soIsAChangedValueInParquetWithNoChecksum` |
| One bit of a bitmap flips, away from its manifest | The bitmap of code 65, for that of 64 | `soIsAChangedBitmapAwayFromItsManifest` |
