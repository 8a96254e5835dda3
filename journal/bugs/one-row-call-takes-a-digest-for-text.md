# A call of one row took a raw digest for text

**Found by:** reading the code, for Flink's calls of one row.

**How it showed:** In a dictionary of UUIDs, about one raw 16-byte digest in 3,000 was invalid alone, and valid in a large batch. With invalid ids as nulls, it silently got no code.

**Cause:** `RawCells` let the other rows of a batch decide the cells that could be text.

**Fix:** Each cell is [judged by its own bytes](../values.md#sixteen-bytes-judged-alone).

**Test:** `CanonizerTest`: `aCellIsReadAlikeHoweverTheRowsAreCut`, `rawDigestsAreIdsAloneAndBesideText` and `junkOfSixteenBytesIsInvalidInAnyCompany`.

**Cost:** In a large batch of digests, one in 700 million is now invalid, where it was one in 1.3 billion. In a column of bytes, junk of exactly 16 bytes that has many signs now gets a code.
