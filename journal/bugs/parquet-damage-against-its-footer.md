# A Parquet footer was not heeded, or not kept

Cases: parquet-damage-against-its-footer, parquet-binary-metadata-changed.

**Found by** independent testers (models), reading the code.

**Showed as** false ids from one damaged byte in a page with no checksum, although they were outside the footer's bounds; and as U+FFFD in an output's metadata.

**Cause.** The reader never looked at a chunk's statistics. Thrift's strings were decoded as UTF-8.

**Fix.** Values of pages with no checksum are held against `min_value` and `max_value` (`Bounds`), for strings, UUIDs and integers. `--as-is` passes a writer whose statistics are wrong. Strings that are not UTF-8 keep their bytes.

**No fix** for damage within the bounds: such a file is, byte for byte, a sound file of other ids.

**Test.** `DamageTest.aValueOutsideItsChunksBoundsIsRefused` and `metadataThatIsNotTextIsKept`.

**Cost.** The chosen column's pages with no checksum are decoded twice.
