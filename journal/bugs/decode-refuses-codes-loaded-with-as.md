# `decode` refused codes whose load had its own `--as`

- **Found by:** an independent tester (a model), in [the check of values beside codes](decode-ignores-the-values-beside-codes.md). It was never released.
- **How it showed:** Raw UUIDs loaded with `--as uuid`, and doubles with `--as integer`, were refused once their Parquet file was away from its manifest.
- **Cause:** The check read values by the dictionary's kind alone, and compared them as UTF-8 text.
- **Fix:** It compares bytes, by every kind, and reads as integers what the dictionary's kind can't read. Its refusal names `--encoding`, without which text in another encoding differs too.
- **Test:** `SameBytesTest.ourCodesPassBesideCellsThatOnlyTheirLoadsOwnKindReads`.
- **Cost:** A file of floats may be opened twice.
