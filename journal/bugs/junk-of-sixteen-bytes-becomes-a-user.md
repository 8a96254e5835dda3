# Junk of sixteen bytes became a user

- **Found by:** An independent tester (a model).
- **Showed as:** In a column of bytes, `NotAvailable(12)` got a permanent code among UUIDs, with status 0. The other side of the same rule made one raw digest in 200,000 invalid in a column of text. Both were new in 0.7.0.
- **Cause:** A cell was judged by its bytes and its column's type, and those can't tell junk from a digest that happens to be readable.
- **Fix:** All that is readable is invalid, in any column, unless the dictionary's rule has `--raw-digests`. With it only plain words are, in any column. See [the design](../values.md#the-rule-says-whether-digests-are-expected).
- **Test:** `CanonizerTest.readableBytesAreAnIdOnlyIfTheRuleExpectsDigests` and `ValuesTest.aDigestThatLooksLikeTextIsInvalidUntilTheRuleExpectsDigests`.
- **Cost:** Whoever loads raw MD5s as UUIDs must give the option once, or one new id in 200,000 is invalid. The stored rule has a new field, of format 7. With the option, one digest in 600 million is still invalid.
