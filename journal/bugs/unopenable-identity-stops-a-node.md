# A node did not start while its identity or witness could not be opened

- **Found by:** An independent tester (a model), as a variant of [unopenable-file-never-heals](unopenable-file-never-heals.md).
- **Showed as:** It exited at each start, though it got over the same file being garbled. So it did for `milestone`.
- **Cause:** `RecordFile` passed the disk's error on, since the record may be intact, but nothing followed if the error lasted.
- **Fix:** After six failures over 2.5 s, in a folder that can be listed, the file counts as garbled, and is written afresh. A denied permission still stops the node: that file is
  whole, may be the last evidence of lost versions, and `chown` mends it.
- **Test:** `BadRecordTest`.
- **Cost:** A witness that is lost this way gives no evidence, just as a garbled one gives none.
